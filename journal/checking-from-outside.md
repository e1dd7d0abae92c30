# Checking from outside

## The problem

The simulator runs the real core, but not the gateway, TLS links, real files or signals. `selvedge
run` has those, but it makes its cuts inside the product's adapters, and its checkers share the
product's types. A mistake common to both would pass. So a second checker was written from the
manual alone, in another language, before its author had read the source.

## Options

| Choice | Taken | Left, and why |
|---|---|---|
| Linearizability | Unique values, and the positions that answers give. The only possible order is then known, and the check is a sort. | A general search, which is exponential in the unknown outcomes. A run has thousands of those, since hasty clients give up on purpose. Not built. |
| Cuts | The checker is a router between one namespace for each peer, with one nftables table. A cut is one atomic change, which matters for a 3 s window. | A table in each peer's namespace, which takes one command a peer. Not built. |
| Cleaning up | Namespaces without names, and children that the kernel kills with the checker. After SIGKILL, all ten children were dead. | Named namespaces and a handler, which SIGKILL skips. |
| Staying within the limits | Episodes, with full recovery between them. One episode overlaps faults, and another builds the worst rollback by hand. | Wholly random faults. A wipe and a crash in one slot rightly wait for an operator, so the checker would need the product's own rule to know what to excuse. |
| Naming chunks | A small BLAKE3 of its own, for chunks up to 2 KiB. | Trusting the returned hash. A refused write returns none, so "503 means not done" could not be checked. |

## Can it fail?

A scratch build let live peers switch on the simulator's planted bugs. Each got one run of five
peers and 100 s.

| Planted bug | Caught by |
|---|---|
| `trust-restarted-disk` | `chunks-kept`, once |
| `router-absent-from-one` | `chunks-kept`, 19 times |
| `router-quorum-of-one` | `chunks-kept`, 11 times |
| `router-new-id-on-retry` | `at-most-once`, 111 times |
| `router-skips-witnesses` | `linearizable` and `generations`, once each |
| `commit-without-quorum` | `linearizable` and `appends-kept`, once each |
| `watch-no-lapse` | `minority-writes`, 27 times, and `minority-knows` |
| `write-without-majority` | Not caught (nor in a second run of only minority cuts) |
| `member-minority-decides` | Not caught (nor in a second run of cuts and storms) |

Three of the seven showed in a single request, so one clean run says little about such bugs. The
simulator's sweep remains the bug finder, and this is the check that the live build is the same system.

## What it found

1. **A drain cost a copy.** Draining one of three peers left every slot with two holders, so the
   command that prepares for maintenance made the fabric less safe. It is now refused. The other
   option, letting the drained peer keep its slots, would have left `drain --wait` waiting for ever.
2. **Names wanted for ever.** A wiped peer was learning a slot while the slot moved away. Three names
   reached its disk after it had dropped the slot, and its status showed them as wanted 60 s later.
3. **Rival proposers on slow disks.** An unrelated load stalled the machine's disk for over a minute,
   and three peers decided no view in 60 s, though their journals kept growing. The simulator showed
   why: after two restarts, the next view took 2 s at 300 ms a disk operation, 7 s at 1 s, and at 2 s
   never came until the disks recovered 179 s later. The proposers were in round 42 after 88 s. The
   first guess, raising the limit on a loser's doubling wait from 3 s to 48 s, made it worse: the view
   came 18 s after the disks had recovered. What worked was to add four of the proposer's own last
   commit times to the time that it gives a rival. The view then came at 26 s of that run, not 191 s.

4. **A role that never started.** Once the load named a new list every 250 ms, two of the first long
   runs ended with a peer that was not ready 60 s after its restart, and had one role activating.
   A call had created the role while its owner's slot was doubted. When the slot became trusted, the
   peer woke the declared roles and those with a replica, and this one was neither. The next view
   would have woken it, and in a calm fabric none came. Scanning all activations for each slot that
   becomes trusted would be quadratic after a restart, so such roles are now listed by slot.
5. **Readiness flapped.** In the same record, healthy peers said `"ready": false` for 0.1 to 0.3 s
   every few seconds, because each role that a call created counted until it had started. A load
   balancer would have dropped them. Only declared roles count now. The checker and the simulator
   test for roles still activating by themselves, since that flag was what had shown the bug above.
6. **`up` left the foreground** once each of its first processes had been killed, although all had
   been started again. And `run`, `sim` and `sweep` printed no JSON for bad input.
7. **A removal cost a copy, and still can.** Two of three peers had each been out and had not settled
   again when a fourth joined and the third was removed. Only the joiner took slots, so the planner
   treated the removal as the fabric shrinking: about 44,000 slots fell to two holders with four peers
   up, and the removal had not ended 60 s later. The planner should keep the leaver while a running
   peer is yet to settle. That is not built, and the guarantees state the limit.

It saw no wrong answer and no lost write from a normal build.

## Where the checker was wrong

- The first six runs, of about 25,000 requests each, had three 503s among them. Every fault was
  shorter than the gateway's 10 s of retries, so "certainly not done" was hardly tested. Some faults
  now last longer. That still left about ten 503s in a run.
- Overload was hard to make. Stopping peers for 99% of the time, and then giving them the scraps of
  one core, drew no refusal from 500 clients: clients that wait for each answer make no growing queue.
  Padding their appends to 900 KB drew 1,779 in one episode, 687 of them "the peer is overloaded".
- It failed again, 506 times, when a peer restarted behind a cut and was first seen at version 0,
  before it had read view 26 from its disk. Views that the minority had shown before now count as known.
- `replace` first expected a fabric of four to recover by itself with one peer dead for good and two
  restarted. The manual says that views wait then, and `status` named the dead peer. The episode now
  declares it lost, and still demands recovery and that nothing is lost.
- "A minority gets no new view" failed 838 times in one run. The cut dropped only what the minority
  sent, and open TCP connections went on delivering the majority's decisions. For that kind of cut,
  the check now demands that the majority has the view too.
