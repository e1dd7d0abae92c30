# 4,000 processes on one machine

## The problem

The simulator founded 4,000 peers and took them through a site restart in under a second. The first
live founding of that size never served. The simulator gives each peer its own processor and disk.
Here 125 peers share a core and all share one disk, so whatever one peer does about a late answer
makes everybody's answers later. Every failure below is a timeout that fed the load which caused it.

All live figures are single runs on an otherwise quiet virtual machine with 32 cores and 128 GB.

## Founding, step by step

| Commit | Result | Sockets at most | What it showed |
|---|---|---|---|
| `614cde2`, 1,000 peers | Served after 31 s | | The machine was saturated throughout |
| `614cde2` | Nothing in 90 s | 1,170,000 when sampled | The watch's hedging |
| `c2067d6` | Nothing in 80 s | 290,000 until view 4 | Rival proposers |
| `9bfd9e5` | Served after 90 s, and then moved 10,290 roles | 1,470,000 | Slow disks, and more hedging |
| `640b814` | About 56 s, going by the peers' records | 710,000 | |
| `db2f8fb` | 50 s | | |

Fellow holders alone need about 400,000 sockets. Each step changed several things, so the causes
were read from logs, profiles and the code, and were not isolated one by one.

**Every peer became a relay.** A relay had 200 ms to answer. After six late ones a peer became its own
relay and dialled every group, and a relay with no answers picked random members, which each dialled
their whole group. The options were:

| Option | Outcome |
|---|---|
| A longer fixed hedge | Not tried again: 300 ms had already lapsed proofs in a cut |
| A limit on handshakes in flight | Not built: it delays the links and removes none |
| Timeouts that follow the answers' delays | Not built: at the start of an overload there are no answers |
| **Timeouts that follow the peer's own late timers**, as in Lifeguard | Kept. One late timer is a pause, and two in a row are an overload |
| **No peer makes itself a relay in a large fabric** | Kept. It asks the relays of four other groups |
| **More patience from a peer that has no proof** | Kept. Haste only serves to keep a proof |

In the watch's own model, with 1,000 peers that each wait 300 to 600 ms for the CPU for 30 s, the first
version went from 19,704 to 93,896 link ends and handled 193 messages a second a peer. The present one
goes from 14,538 to 19,574, with 32 messages.

The guess was that late timers would be enough. The storm came back at `9bfd9e5`, probably because the
scheduler wakes a mostly idle process promptly, so that only the busy relays saw the overload.

Two of these fixes had faults of their own. A relay's pacing was stretched with the overload, and ran
up a debt that kept proofs away after it ended. A test that starves 1,000 modelled peers found that. And
patience first grew with the age of the last proof, which a peer's own pause ages too. That gave 6 lapses
in a modelled pause storm of 4,000. Counting tries gives none.

**A rival won the first views.** While the first rank was busy, about a dozen others stepped in. Views 2
to 4 took 55 s, and most peers were still unadmitted before the last, as happens when the winner holds few of the asks. Each
rival's ballot also makes 4,000 voters write the accepted change again and send it back, and file
writes and copying led the profile. Now later ranks hold back for 2.5 ms a member, the proposer waits
while asks keep coming, and a large change gets time before it is sent again. Since then view 2 has
admitted all 4,000.

**One slow disk looked like thousands.** A disk that stalls for 3 s gives up its peer's roles, and that
ask was urgent: it went straight to the proposer, and then down the ranks. It now goes by way of the
gatherers, and moves nothing when hundreds stall together. The founding at `640b814` moved 12 roles.

## Idle cost

An idle peer's profile is flat, and switching to the process leads it. So the cost is the number of
times that it wakes.

| Change | Effect |
|---|---|
| Each beat goes to two of four neighbours in turn | Modelled, 4,000 peers: 45,782 to 34,035 messages a second, and 15 to 9 for the median peer. The slowest verdict took 5,167 ms, against 5,132, and with 200 peers 5,404 against 5,152 |
| A kernel timer, since tokio's wheel wakes twice for a wait over 64 ms | 1.58 to 1.40 ms a second, in one run of 140 peers each on a busy machine |
| Purging mimalloc's free pages at once | 7.5 to 7.1 MB private with 100 peers. Dropped |

With only the first, an ordinary peer of 4,000 took 0.85 ms a second and 11.9 MB of its own. Its resident
size of 23.9 MB misses the aim of 15. Half of that is the shared program, which could be unmapped
to improve the figure and save nothing.

## Where live runs disagree with the simulator

| Site restart, 4,000 peers | Simulated, 3,000 a second | Live, 2,000 | Live, 8,000 |
|---|---|---|---|
| Longest time without an owner | 0.77 s | 12.3 s | 48 s |
| Generation changes, in all / most | 1,234 / 2 | 3,394 / 4 | 4,395 / 5 |
| Views | 8 | 10 | 20 |
| One view after | 0.8 s | 3.6 s | 41 s |
| Slots moved, writes lost | 0, 0 | 0, 0 | 0, 0 |

At 2,000 a second the verdict came within about a second, and there was no false one. Then every peer had to vote, adopt
the view and level its slots at once. The machine went from 30% busy to about 90%, the
profile had no peak, and the site's roles were back after about 5 s. By then hundreds of peers had seen a
sync take 3 s, so their roles moved too, and each such view cost everyone again. At 8,000 a second the
machine stayed saturated to the end of the run, so overload can still feed on itself here.

Stalls in more than 16 sites at once now move no role. Three times slower pacing of fresh proofs was tried
too, and dropped because it lapsed proofs in the modelled pause storm.

The simulator had no processor or disk that peers share, so it could show none of this. It
[has them now](../decisions/tools/host-model.md).

## The first pause storm

A view costs this machine seconds of saturation, so one false verdict in a pause storm could have fed
itself as the site restart did. It was run once, at `616924c`, with 4,000 peers and 2,000 requests a second.
There was no view and no generation change, none of 180,000 requests failed, and none of 19,910 acknowledged
writes was lost. The machine stayed about 30 to 45% busy. So this run says nothing of a storm that does cause a view.

The price of waiting out a pause shows in the tail: the worst kind's p99 went from 153 ms to 3.1 s, and the
longest role gap was 4.04 s. Chunk reads, which any holder can answer, had a p99 of 197 ms over the run.

The founding took 54.7 s, against 50 s at `db2f8fb`. The site restart was not repeated, so its figures
above predate the change to stalls.

## What a view change really cost

The guess was fsyncs and levelling: 4,000 votes, 4,000 records of the decision, and 14,700 slots to level.
The profile said only that the machine was moving small frames. Writing to links took 29% and reading them 23%,
the whole core 11% and syncs 4%. So a temporary counter sorted the frames that peers sent by kind, and charged each
dial to the frame that caused it. This is `5ba4f49` at 4,000 requests a second, in thousands:

| Frames | Calm, a second | In each of the 5 s after the view |
|---|---|---|
| Pings and pongs of polls | 12 | 105 to 225 |
| Counts, asked and given | 8 | 112 to 199 |
| Proofs, asked, given and put off | 6 | 20 to 42 |
| Levelling | 0 | 54, once |
| Calls to vote, votes and the decision | 0 | 21, once |

So the guess was wrong. Proofs of majority contact were about 85% of the storm. 910 activations each wanted a
fresh proof, late answers brought in more relays, and every group was polled up to 28 times a second. The simulator had
hidden it, since there the first round succeeds. The proofs were rewritten to keep one round in flight, in `1c64b31`.

| Commit | What had changed | Rate | Longest gap | The median role was back after | Views |
|---|---|---|---|---|---|
| `d6611b4` | | 2,000 | 6.5 s | 5.2 s | 16 |
| `d6611b4` | | 8,000 | 14.4 s | 12.0 s | 17 |
| `3b39eb1` | Paced levelling, fewer fsyncs | 2,000 | 10.7 s | 1.6 s | 8 |
| `89aca24` | The proofs, and the founding below | 8,000 | 1.66 s | 1.5 s | 10 |

The first two ran under `perf` and without link-time optimisation, and the last with the counter. The third shows
that removing the suspected costs was no cure. The first roles came back sooner, and the storm then lasted longer.

**Fewer fsyncs were still worth having.** A decided view and a levelled slot are records that nothing waits for.
They now ride with the next commit, or go after 2 to 6 s in a fabric of 4,000. Votes and seals are synced as before.
While the site returned, disk writes fell from 20,000 to 25,000 a second to 11,000 to 17,000, with paced levelling in the same step. The price is
a longer window in which a power cut loses those records, which costs a repeated decision or a wait, and no answer.

**Half of the return's views were the runner's.** It saved the fault file once for each restart, behind the
busy disk, so the returns meant for 3 s took 11 s and 14 views. With one save for each batch they took 7.

## Founding broke again

Detours and the new proofs both react to a late answer by trying other peers, and on one machine each
new link is a handshake on the same processors.

| Commit | Founding, in a fresh VM and then again | What the counter showed |
|---|---|---|
| `d5f1105` | Nothing in 60 s; 117 s | Levelling dialled 18,000 times a second |
| `b0c1784` | No end to the run in 240 s; 39 s, with over 200 false verdicts | Searches for detours dialled 6,700 times a second, and the watch up to 9,000 |
| `89aca24` | 31 s, with a few peers still marked down; 23 s, with none | Detours and hedges dialled next to nothing |

A fresh VM is slower, probably because its host has yet to supply the memory: clearing pages led its profile.
Later runs touched 80 GB first.

| Option | Outcome |
|---|---|
| **Spread a new peer's first comparisons over 40 s**, role slots first | Kept. They open 200,000 links that nothing needs yet |
| Skip those comparisons | Not built. A failover would pay for the handshake, and a detour would find no standing links |
| **Try first the peers that share a slot with both ends of a detour** | Kept. Two peers of 4,000 have two such fellows on average. In a pause storm, searches went from 7,000 dials a second at 15,000 requests to under 100 at 10,000 |
| Take late answers as the sign of overload | Not built. A peer that resumes from a pause answers late too, and slower hedging would then lapse proofs |
| A fixed long timeout at founding | Not built. A question that reaches a relay before its view is dropped, so every founding would wait it out |
| **Timeouts that grow with the time since a mass start**, until the proof and the neighbours are steady | Kept, as `rush.rs` |

The first version of the last could not tell slow from dead. In a simulated restart of 140 peers with 44 dead, the
verdicts took 27 s where they had taken 14, and a regression scenario failed. The allowance is now also bounded by three
times the slowest answer and by the roster's size, which gives 13 s.

## Pauses on busy processors

At 15,000 requests a second and `d5f1105`, the pause storm overloaded the machine to the end of the run, and 20,841 of 420,000
requests failed. A handback left over from a bad founding seems to have set it off, and searches for detours to peers that were
only paused kept it going. Later runs at lower rates found two more faults:

- A peer that was paused for 3 s in the middle of a write took its disk for stalled, and gave up its roles.
  It now leaves its own pause out.
- With 16 busy processes and 8,000 requests a second, six peers were marked down. A pause of 4 s leaves the detector
  350 ms, and the runner read 4,000 files between two signals. It now reads 64. The next three runs had no view, one of
  them with the same load and one with the machine 100% busy. But their VMs were warmed too, so the runner is a suspect, and not convicted.

## Memory

Decoding a view built every list twice, and the allocator kept the first copy. Decoding straight into the pages took
a lone peer of 4,000 from 8.7 to 7.0 MB of its own. In the whole fabric an ordinary peer went from 11.9 to 8.0 MB, along with
other changes, and from 23.9 to 20.3 MB resident.

| Tried on the lone peer | Resident | Outcome |
|---|---|---|
| The release build at `57a53e3` | 19.9 MB | 6.8 MB its own, 11.1 MB of the program and 2 MB of libraries |
| **A slot of the view in 16 bytes, where it had 32** | 18.8 MB | Kept, in `020000c`. Any slot that does not fit is boxed |
| **One codegen unit**, alone | 18.2 MB | Kept. A sixth less code, and `selvedge bench` did not move in four pairs of runs. A build on 32 cores took 87 s against 83 |
| The same with fat link-time optimisation | 17.9 MB | Dropped. Its last step ran for five minutes on one core of a busy machine |
| Purging mimalloc's free pages at once | 1.0 MB less | Dropped. A peer with links reuses most of them: it saved 0.4 MB in a fabric of 100. Every large buffer would be faulted in anew |
| Smaller thread stacks | | Nothing to gain: the main stack has 0.1 MB resident, and each disk thread's less |

About two thirds of the program's code is mapped in every build, since the kernel maps 64 kB around each page that is touched.
Ordering the functions so that a peer maps fewer might reach 15 MB. It would free no memory, so it was not built.

## The site's return

The return took eight or nine views back to back, each 4,000 synced votes on one disk, and the storm's p99 was 1.9 to 3.4 s. The
guess was that fewer views would cure it. **The simulator agreed, and the live runs did not.**

A thousand concurrent synced appends took 0.13 s on this kind of disk, so `one-machine.toml` went from 400 to 130 µs a sync, and to 8,000
requests a second. It then gave the old product a storm p99 of 2.3 to 2.4 s with three seeds. Each live figure is one run,
and hosts differ: the same calm load keeps one 47% busy and another 70%.

| Design | Commit | Views for the return | Simulated p99, seed 1 | Live p99 |
|---|---|---|---|---|
| Before | `57a53e3` | 8 to 9 | 2.4 s | 1.9 to 3.4 s |
| Wait for the whole site, for up to 4 s | `f508a39` | 1 | 1.15 s | |
| That, and call the groups to vote one after another | `b2d00ba` | 1 | 0.91 s | 1.3 and 1.6 s. **12.5 s on a slow host** |
| That, with levelling four times slower | part of `cbf1541` | 1 | 0.92 s | **11.3 and 13.0 s on the slow host** |
| The groups one after another, without the wait | | 4 | | 0.63 and 1.1 s |
| **That, with levelling four times slower** | `427e331` | 4 to 5 | 0.94 s | 0.62 s. At `7d5a95e`, 0.55, 0.61 and **5.6 s** |

Once the votes were spread out, syncs were 1% of the profile, and the machine was opening 10,000 links a second. A temporary counter charged each dial to
its frame: 25,000 of them were the returned peers' levelling, each with its hundred fellow holders. One view for the whole site
has them all begin in the same second. The views had been pacing them, by accident. On the slow host the machine then stayed saturated until the
load ended, with 1,200 to 4,500 failed requests and 4,000 to 16,000 dials a second. We did not get that host again, so
what kept those dials going is unknown, and so is how the kept design would have done there. Turning off searches for detours changed nothing on a fast one.

Spreading the votes also spares some: the view is decided before the last groups are called. It adds about 0.8 s to a return among
4,000 peers. Slower levelling is kept on thin evidence, one pair of runs in which the loser's host was the busier, and on arithmetic.
Its price is that a restarted peer of 4,000 is in doubt about idle chunk-only slots for 8 s, as one of 400 already was, and not 2.

| Also tried | Outcome |
|---|---|
| For a failover, call two thirds of the groups first (`cbf1541`) | Simulated on one machine, 2.66 s without an owner against 3.12. On separate machines, 23 to 25 ms longer with two seeds, and 0.6 s if those groups fall short. Dropped: it charges real fabrics for a test rig's disk |
| Overwrite a journal's preallocated space | The thousand syncs took 0.08 to 0.24 s against 0.11 to 0.15. Not built |

**Stalls that were over still moved roles.** A peer does not withdraw that ask, so the proposer acted on a write that had taken 3.0 s
and ended. It now wants a repeat, and for stalls in several sites one that comes 5 s later. Postponing all stalls whenever a new one
came was the first idea, but two flapping disks could then have shielded a dead one for ever.

## The runner was convicted

At 15,000 requests a second with 12 busy processes, `selvedge run` ended a pause of at most 4 s after 4.63 s, and nine peers were marked
down. That is no false verdict, since 4.35 s of silence may bring one. The runner now says how long its longest pause was, and the
script's `--punctual` lets it run first. The next run's longest pause was 4.00 s, and there was no view, though that slow host was so
overloaded that 27,000 of 480,000 requests failed. An earlier run on a fast host, with four verdicts, had not timed its pauses. At `7d5a95e`
the storm passed at that rate with the machine 98 to 100% busy.

## What is left

One final run in three stayed saturated for 14 s after the return, with no failed request, and its p99 was worse than any of the old
product's three. The counter of dials was not in that build. The next step is to keep it in until such a run comes again.

The storm's p99 can't be within 1.5 times the calm one unless under 1% of its requests are slow, which allows 0.3 s of trouble in all. The
failover alone has 4,000 peers vote and adopt a view, and takes a second. The return needs 25,000 handshakes between peers and
18,000 with clients.
