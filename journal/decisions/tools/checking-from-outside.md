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
| Power loss | An ext4 image for each peer, shut down without a flush as file systems' own crash tests do. The same image gives real ENOSPC, and `strace` fails or delays the real sync calls. | SIGKILL alone, which keeps unsynced writes, so no bug in a sync could show. Freezing a file system to stall it: a checker that was killed meanwhile would leave its peers stuck in the kernel. |
| Seeing what leaves a role | A role that answers as a list does and passes each value on in four ways. The lists' checks then give its true order for free, and each output is compared with that. | A resource that keeps its fence under a file lock. A paused peer would hold the lock, so the resource only logs arrivals and the judge applies the fence. |
| Judging availability | Spans in which no request may fail, only for faults that the manual says are hidden. | A limit on latency or on a share of failures, which a busy machine breaks. |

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

Three of those seven showed in a single request, so one clean run says little about such bugs. The
simulator's sweep remains the bug finder, and this is the check that the live build is the same system.

With real disks and couriers, twelve bugs got 60 s each of the episodes that should show them.
Two of them had been missed in the first trial.

| Planted bug | Episodes | Caught by |
|---|---|---|
| `journal-skips-sync` | `blackout` | Seven checks; `appends-kept` 3,799 times |
| `ack-before-journal-sync` | `slow-syncs`, `blackout` | Seven checks; `appends-kept` 31 times, `fenced-chunks` 9 times |
| `segment-skips-sync` | `blackout` | `chunks-kept`, 3,328 times |
| `segment-ignores-failed-sync` | `failing-syncs`, `blackout` | `chunks-kept`, 124 times |
| `outbox-not-resent` | `kill`, `storm` | `messages`, `timers`, `outside-effects` and `owed` |
| `role-repeats-letter` | `kill`, `storm`, `deposed` | `messages` 146 times, and `timers` |
| `role-forgets-call-id` | `kill` | `at-most-once`, 274 times |
| `member-minority-decides`, missed before | `cut-stop`, `cut-orders` | `minority-views` 300 times, and `one-placement` |
| `write-without-majority`, missed before | `minority`, `cut-pause` | `minority-writes`, 3 times, once native clients were added |
| `put-ignores-fence` | `deposed` | Not caught |
| `watch-proof-from-arrival` | `cut-pause` | Not caught |
| `planner-finishes-move-early` | `mid-move`, `bury` | Not caught |

`write-without-majority` had hidden behind the gateway, which refuses a write by itself when it has no
majority, so no holder was ever asked. `put-ignores-fence` can't show here: a deposed owner sends only
chunks that were committed, and the new owner stores the same bytes. So a holder's refusal of a stale
chunk write rests on the simulator alone.

The later checks were each made to fail on live peers by changing the checker's side: pauses of over 5 s
broke `no-verdict`, a fresh key in place of a reused one broke `guards`, and a limit of 6 s broke `deadline`.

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
7. **A removal cost a copy.** Two of three peers had each been out and had not settled
   again when a fourth joined and the third was removed. Only the joiner took slots, so the planner
   treated the removal as the fabric shrinking: about 44,000 slots fell to two holders with four peers
   up, and the removal had not ended 60 s later. That took two lucky seeds. The episode `unsettled`
   makes it happen on purpose: it failed at b7e1ae2, and has passed since peers stand in (08c3bf7).
8. **A copied folder was trusted to be on disk.** The first real power loss left two founders with an
   empty first journal. The checker had copied their folders into place without a sync, as an operator
   does, and the peers had run on them for 20 s. Both came back blank, and 19,591 slots waited for an
   operator. The first guess was the full disk just before; comparing the files before and after the
   loss showed otherwise. A peer now syncs that file when it starts, and the checker still does not.
9. **A firewall that rejects.** Detours made silent holes invisible: at 40 peers, 0 views and no failed
   request. With TCP resets in place of drops, live peers looked crashed. There were 888 views in 36 s,
   and requests failed for the whole cut. Since 3343157 the same episode takes 0 to 9 views and fails
   no request. The simulator had only ever dropped frames.
10. **A removed peer that never learnt of it.** Started from a folder that was older than its removal, it ran for
    ever. Every member refused its links, so it could not fetch the view that would have ended it. `ghost` and `outcast`
    failed at 653d46c, and pass since 2b53247.

None of these was a wrong answer or a lost write. But it had missed two bugs that did lose acknowledged calls, and that a reading of the code found:
a stop token that revived an older process's trust, and a lack of file handles taken for a damaged disk. `false-start` and `unopened` were written
afterwards. Both lose appends at 9d491af, and pass at 408cdee. `false-start` first passed on the faulty build too, because with reads delayed by 1 s
the disk had loaded before the stop ended.

## Where the checker was wrong

- The first six runs, of about 25,000 requests each, had three 503s among them. Every fault was
  shorter than the gateway's 10 s of retries, so "certainly not done" was hardly tested. Some faults
  now last longer. That still left about ten 503s in a run.
- Overload was hard to make. Stopping peers for 99% of the time, and then giving them the scraps of
  one core, drew no refusal from 500 clients: clients that wait for each answer make no growing queue.
  Padding their appends to 900 KB drew 1,779 in one episode, 687 of them "the peer is overloaded".
- `hot-role` first reported requests with no answer for 30 s. They had gone to the starved holders' own gateways. One peer
  was printing the backtrace of a courier's panic, on 1% of a core, and another was taking a file of several MiB. Backtraces are now off,
  and that episode alone lets a starved gateway hang. At 9% of a core the holders had failed no request at all, so they get less.
- `minority-views` failed 506 times when a peer restarted behind a cut and was first seen at version 0,
  before it had read view 26 from its disk. Views that the minority had shown before now count as known.
  Neither form of the check looked at views decided in the cut's first 3 s. Now the minority may be at
  most one view ahead of what the other side says next.
- Four runs ended with peers that never recovered. The checker had filled their disks and removed the
  filler, and the power loss that followed undid the removal.
- `replace` first expected a fabric of four to recover by itself with one peer dead for good and two
  restarted. The manual says that views wait then, and `status` named the dead peer. The episode now
  declares it lost, and still demands recovery and that nothing is lost. That left no episode in which a
  dead peer must be removed without that order, so `bury` was added.
- "A minority gets no new view" failed 838 times in one run. The cut dropped only what the minority
  sent, and open TCP connections went on delivering the majority's decisions. For that kind of cut,
  the check now demands that the majority has the view too.

## On an ordinary network, with deletion

The kernel here has no `netem`, so a small Python process for each host delays and drops what it sends, through a TUN device. `turmoil` takes up the option
that was first left: faults drawn at random, up to four at once. It stays within the limits by having at most one old disk, and by declaring that one lost if the fabric waits.
Deleted roles need no search either, since one client insists on each keyed step before the next, while others read.

The first runs found no wrong answer and no lost write, and three broken promises:

1. **A read of a suspended role got 503 without `Retry-After`.** An error held one header, and the generation replaced it.
2. **A 404 took 22.9 s.** A file was moving through the same gateway, and the manual lets a chunk wait in a moving queue, so it looked excusable. But that file began later.
   Meeting a full window for a moment renewed the whole 10 s. A router test with four large reads beside an absent one took 22.6 s; with one, two, nine or sixteen it did not show.
3. **One full peer made the fabric "full".** It alone had a size, so the others were taken to be as small, and 80 of 200 writes were refused with 25 GB free on each.
   The episode passed at first, since it only asked that the peer keep to its size. The count of failures in the report gave it away.

Four fabrics also failed a courier's append in the same 40 s, in which the machine's one disk took up to 3 s for a write. That call needs several syncs in a row.
`unopened` had gone stale: a peer that can't open its files now keeps trying, where it used to exit.
A native `get` of 1 MiB through a line of 600 kbit/s took 54 s, and its `put` 24 s, where the line needs 14.

## Earlier results

Before the ordinary network was added, every run below passed every check. They were of a release build at `7d5a95e`, side by side on one busy
32-core machine, with `--rate 200`. For each size, the runs shared the 64 episodes among them.

| Peers | Program | Runs | Seeds | Requests | 503 | 504 |
|---|---|---|---|---|---|---|
| 3 | `couriers` | 8 | 200 to 207 | 403,425 | 3,062 | 850 |
| 5 | `selvedge` | 8 | 300 to 307 | 363,307 | 3,857 | 1,405 |
| 7 | `couriers` | 8 | 100 to 107 | 463,860 | 2,376 | 1,916 |
| 20 | `couriers` | 6 | 400 to 405 | 518,423 | 1,887 | 2,220 |

`hot-role` asks only for right answers and recovery. It failed 11 to 33% of its HTTP requests.
The same load and judges have also run through [real power loss](../../measurements/earlier-cluster-runs.md#other-faults).

The counts include the read-back, and a courier's append counts also as the put that it makes.

## The last runs

| Build | Seed | Machine | Fabrics that kept every promise |
|---|---|---|---|
| `f71a584` | 2 | Four idle ones of eight cores | 20 of 20 |
| `9e39aa9` | 3 | One of 32 cores, beside the whole test suite | 19 of 20 |

In the one that failed, a peer that was told to leave had not left after 60 s (`replace`, seed 310, five peers). No answer was wrong and no write was lost.
The record shows no starvation, but [a window of repair that stayed shut](../network/flow-control.md#a-window-that-never-opened-again).

With the episodes of budgets and NAT, 20 of 21 fabrics passed with `couriers` and seed 4. In the other, all five peers' syncs on loop devices took seconds for 25 s, and one owed write timed out.
With seed 5, half of the fabrics ran, and 10 of 11 passed. In the other, bytes that had been taken down stayed in a cache's file, though none was served.
`bad-caches` had cut a file short under its peer, so later chunks lay elsewhere than the index said, and eviction copied the bytes forward under a neighbour's name. It now checks what it copies.

## The latest runs

| Seed | Commit | Fabrics that passed | What failed |
|---|---|---|---|
| 1105 | `2bc2c8bc` | 20 of 21 | A file's `GET` through a peer that was cut off was silent for 30 s, since each part is tried three times. The guarantees now say so; it is not shortened |
| 1140 | `5ac5d97c` | 19 of 21 | A refusal took 13 s, on a machine that was also compiling and stalled twice. And a series' retry, described below |

Neither run had `--couriers`, so the checks of messages, timers and outside effects had nothing to judge. Neither lost data.

**Open:** in the fabric of seed 114009, call 1 of a series had an unknown outcome, call 3 was answered, and a retry of call 1 then got its first result where the manual says 422.
That result was true, and the call ran once. The engine refuses a lower number, so the answer came from elsewhere, perhaps from a replica that still held the reply. That is not shown.
