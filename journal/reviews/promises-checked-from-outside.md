# Each promise, checked from outside

The numbers are those of [the list](../../checks/promises.md). All runs were live. [The verdicts](#verdicts) come from [the check of cf93f655](#the-check-of-cf93f655) and the README's known issues. No run of that check showed a loss or a wrong answer, and seven on a saturated machine did not hold.
The sections before it are about older commits. The check of ad271f9 used release builds on 16 cores, that of 0f83492 five cores, and the earlier ones optimised dev builds on four.

## Aimed episodes

Random faults on live peers showed no loss and no fork at 020da4d, though the simulator had several. So each of these episodes builds one schedule, under the usual load.
All 34 pass at a2ae407, in one run each.

| At 020da4d | Episodes |
|---|---|
| Acknowledged chunks got 404 | `lone-holder`, `old-order`, `named-while-failing`, `failing-survivor`, `unreadable-start`, `missing-file`; and `order-behind-a-cut`, which lost calls too |
| A view was decided twice, or a pin vanished | `forgetful-voters`, `named-voter`, `empty-folders`, `first-release` |
| Another wrong answer | `file-takedowns`, `dropped-pin`, `passed-call`, `uncommitted-suspension`; and at 17570e8, since they need the clerk role, `large-reply` and `read-by-a-role` |
| A stall | `repair-in-a-roll`, `repair-amid-pins`, `many-takedowns`, `stop-beside-dead`; and `snapshot`, before it had the `restore` step |
| The same, once they were [aimed better](#three-episodes-that-missed) | `absent-survivor` got 404s, `slow-joiners` lost calls too, and `halted-takedown` got 200 with 474 parts left |
| Passed | `requests`, `commands`, `wrong-folder`, `strangers`, `shares`; and at 17570e8, `exact-values` and `role-pins` |
| Can't run | `restores`; and `upgrade`, which needs two builds |

`upgrade` found a new bug at 651e54e. The view that took the last old peer down for its restart also raised the rules, so that peer exited with 1 on SIGTERM, and rollback had ended.
The rules now rise only once every member that is not out has run the new build.

### Three episodes that missed

Each first passed at 020da4d. Each now fails there and passes at 0f83492, in one to three runs on either.

- `slow-joiners` stalled a sync, but opening an empty folder only lists it. It now stalls that listing, in the one thread.
- `absent-survivor` gave its orders before the stand-ins had given up the survivor's chunks, or after the move. A cap on repair now holds the move open.
- `halted-takedown` had 24 parts, which one view took whole. It now has 1,000, and one file loses its list before the repeat. No live schedule was found for a 503 with parts gone.

## Other runs

| Run | Commit | Result |
|---|---|---|
| 7 of the 21 fabrics of `everything`, seed 5202 | 0a03e0e | 3 held, and 4 broke |
| Those 4 again, with the same seeds and spare CPU | a2ae407 | Held |
| 12 more episodes in 4 fabrics, with `turmoil` and `old-turmoil` | a2ae407 | Held |
| 14 of a second checker's 32 scenes, seed 5303, most shortened to 45 s | a2ae407 | Held |

Those seven fabrics starved the four cores: each noted 20 to 48 stalls of the machine. The four broke only checks of time: one upload was unanswered after 30 s, views differed for over 30 s in two fabrics, and a move took over 60 s.
Two more runs broke `recovery` beside such a load: `replace` at 651e54e, whose slots were still moving, and the second checker's `gone-and-restart`
at 0a03e0e, which held later with spare CPU. The fabric that drains took as long at a2ae407 as at 020da4d beside it: 42 s for `drain` on both.

The second checker is written apart from `checks/outside`, and is not in this repository. Its restore was given the `restore` step.

## The check of ad271f9

| Run | Commit | Seed | Result |
|---|---|---|---|
| `everything` | 1563c98 | 7101 | 15 of 21 fabrics held. Four broke `recovery`, and two `answers` |
| `aimed`, with both older releases | ad271f9 | 7303 | 34 of 34 held |
| The second checker's 32 runs, a million requests | ad271f9 | 7202 | 31 held. `full-survivor` broke `recovery` |
| The changelog's upgrade steps 2 to 5 from 020da4d, under load | ad271f9 | 7404 | Held |
| A paused backup of 020da4d, restored after the upgrade without one archive | ad271f9 | 7405 | Held |

No run lost anything that was acknowledged, forked a view or gave a wrong answer.
In the upgrade, the new command line worked with old, mixed and new peers. The old one was refused after the last peer, and told why.
No request failed at a gateway that stayed up, in the roll or in the rotation. The last two runs are scripts on top of `checks/outside`, and are not in this repository.

`everything` saturated its 16 cores: it took nearly nine minutes, and each fabric noted 10 to 24 stalls. To tell starvation from bugs, each fabric that broke was run once more at ad271f9, on cores of its own.

| Fabric's seed | In `everything` | On its own cores |
|---|---|---|
| 710101, 710110, 710115 | `recovery`: slots were still moving steadily after 60 s | Held |
| 710107 | `answers`: the starved checker left six peers paused for 61 s, where it means 15 | Held |
| 710119 | `answers`: a 3 MB upload had no answer in 30 s, in `hot-role` | **Broke `answers` again.** A download from a gateway that `hot-role` starves timed out 0.18 s after the starving ended, which the check does not excuse |
| 710103 | `recovery`, in `wipe` | **Broke again** |

Two faults of the fabric showed:

- **A refill can crawl.** In 710103, a wiped peer behind lossy distant links copied about half of its slots in 15 to 35 s, and then about one a second. [Cuts had been taken for throttled UDP](../bugs/network/cuts-taken-for-throttled-udp.md), which is fixed.
  Four more runs at ad271f9 held, where `wipe` took 24 to 36 s. So it broke in two runs of six, and at 020da4d in none of five (21 to 25 s), which is too few to show or rule out a regression.
  A plain refill over such links does not show it: 160 MiB took 13 s on both builds, and 400 MiB took 37 s, against 29 s at 020da4d.
  To try for it: `python3 -m checks.outside --binary=target/release/couriers --couriers --wan --peers=5 --seed=710103 --rate=60 --calm=5 --faults rot flapping wipe runaway full-disk`.
- **[A full holder hands nothing over](../bugs/full-disks/full-holder-hands-nothing-over.md).** In `full-survivor`, 31 of 160 roles waited for 78 s, until that disk was freed, though all seven peers were up and six had room.
  One shorter run on each of ad271f9 and 020da4d did not hit it.

## The check of 0f83492

The suites ran on the release build, two or three fabrics on three cores. The new episodes ran on an optimised dev build, once each.

| Run | Seed | Result |
|---|---|---|
| 22 of the second checker's 32 runs, most shortened to 75 s, with `chaos` on 3, 5, 7, 9 and 15 peers | 8202 | Held |
| 16 of the 21 fabrics of `everything` | 8101 | 13 held. Three broke checks of time, as below |
| The 12 episodes of `turns`, `sites` and `operation` | 8301, 8302 | 11 held. `new-build` got a wrong status |
| `waiting-order` | 8301 | **Broke:** calls and chunks were lost, and view 3 was decided twice |
| `checks/users`; `run scenarios/laptop.toml`; the README's `up`, `put`, `call` and `status` | | Held |
| At 11af698, which mends that order: 15 aimed episodes, most of losses, forks and restores, with `waiting-order` | 8303 | Nothing was lost. `order-behind-a-cut` broke `deadline` once |
| At 11af698: `chaos` on 3 and 5 peers, `lost-beside-paused`, `restored` | 8204 | Held |
| At bb9586a: the new episodes, the three that were aimed better, and `missing-file` | 8304 | Held, but for `slow-joiners` once, as below |
| At bb9586a: `chaos` on 3, 5 and 7 peers, `full-survivor` | 8206 | Held |

- **A mass move can saturate the peers.** `dither`, `absence` and `moving-house` each moved 25,000 to 49,000 slots at once, and broke `recovery` while three fabrics shared three cores.
  Alone on two cores, 810113 and 810115 held, and 810109 broke `answers` in one run of two: two uploads had no answer in 30 s.
  Its `dither` took 88 and 38 s, against 57, 47 and 42 s at 020da4d, which held each time. The machine's other cores were busy, so that neither shows nor rules out a regression.
  In one profile of each, `LocalStore::flush` had 15% of the peers' CPU, against 1.4% at 020da4d. By reading, it looks every trusted slot up in a map every 50 ms.
  To try for it: `python3 -m checks.outside --binary=target/release/couriers --couriers --wan --peers=5 --seed=810109 --rate=60 --calm=5 --faults dither dead-machine all-move slow-syncs lone-owner`.
- **An older build answered a call of a migrated role with 400,** where the manual has 503. Messages and async calls waited and arrived. It is 503 at bb9586a.
- **A `declare-lost` got 503 after 10 s, with a majority up,** in one of three runs of `slow-joiners` since waiting orders are dropped. Two joiners had just come up with empty folders, which may have dropped it.
  The slots that it was for then waited, as the manual says, and the run broke `recovery`. The episode now repeats a refused order, as an operator would.
- **A read of a 37-byte chunk got its 503 after 14 s,** from a gateway that answered others at once. That run was not traced. A home's late start [did count as movement](../bugs/network/a-homes-late-start-renewed-a-read.md), which may explain it.
- **`lines` first had no delay between sites, and chunks of 4 MiB.** There, 32 readers made a site fetch a chunk three to five times, in four rounds of eight. The manual lets readers pass a late home by,
  so the episode now has distant sites and 1 MiB, where each of four rounds took one fetch.

### The hang in 710119 was the check's

The download's gateway was starved or paused for 29.8 of its 30 silent seconds, and had answered no request for its status in the last 15. The check excused a timeout just before the starving ended, and none just after.
The load's patient clients now wait until such a gateway has had CPU for 14 s, and must be answered by then. That allows up to 14 s that the old check did not, and no longer excuses a request that is never answered.
The seed then held, though no request of that run waited so long. Its first failure, an upload through a gateway that was not starved, on a saturated host, would still count.

## The check of edbfe6c9

The release build ran on 32 cores, and each run once. No run lost anything that was acknowledged, forked a view or gave a wrong answer. Three stalled.

| Run | Seed | Cores | Result |
|---|---|---|---|
| `aimed`, with both older releases | 9201 | 12, for 14 fabrics at once | 47 of 47 held |
| The second checker's 32 runs at full length, a million requests | 9202 | 20, for 20 at once | 30 held. `full-fabric` and `leave` broke |
| The 21 fabrics of `everything` | 9303 | Two for each | 20 held. The one of 25 peers broke `unnoticed` |
| `checks/users`; `run scenarios/laptop.toml` | | 8; 4 | 46 tests passed; held |

None of the three has a test, and no cause was traced. The first two scenes then ran three more times on each of three builds, with the same seed, to compare them.

- **Roles waited in a full fabric.** With four of five peers full, at sizes of 64 and 96 MiB, calls of 6 of 160 roles failed. Those that were looked at waited 10 s and got 503 for one peer's full disk. The fabric was healthy 12 s after a pin was dropped.
  That peer may have used up its reserve, which P57 allows. Starvation does not explain such a refusal, though it may have shaped how the disks filled. The three further runs held on each of edbfe6c9, 0f83492 and 020da4d. It was [traced later](../bugs/full-disks/roles-refused-in-a-full-fabric.md).
- **A removal took 90 s, where 60 are allowed.** One of four peers left over lossy distant links, after a cut and two restarts. Views kept coming, with gaps of up to 10 s. Calls took about 40 ms meanwhile, so starvation is unlikely.
  In the further runs that removal took 16, 24 and 27 s at edbfe6c9; 4, 6 and 8 s at 0f83492; and 12, 21 and over 60 s at 020da4d. So 020da4d has the stall too, and 0f83492 was quicker. It was later traced to [a route that had become longer](../bugs/network/repair-remembered-a-shorter-route.md).
- **Two calls of one busy role got 504 in the calm,** within 0.4 s of its start. The check counts each twice, as a call and as a chunk's write. That role's calls had queued for 9 to 10 s since before the calm, and the queue then shrank.
  Starvation can explain it: 25 peers shared two cores, and the run noted two stalls of the machine. It was not run again.
  To try for it: `python3 -m checks.outside --binary=target/release/couriers --couriers --wan --peers=25 --seed=930318 --rate=60 --calm=5 --faults turmoil old-turmoil`.

## The check of fa8ebd4a

An independent tester judged P1 to P73 on live peers, on four shared cores. The suites showed no loss and no wrong answer. Scripts that were aimed at single promises showed both.

| Run | Result |
|---|---|
| 38 runs of the second checker, nine with a new scene: 2.0 million requests, 3 to 12 peers, 502 kills, 320 power cuts, 158 wipes and rollbacks | 36 held. `refusals` broke `deadline`, and one `full-fabric` of two broke |
| `aimed`, seed 6101, without `first-release` | 46 of 46 held |
| 17 episodes of `everything` | Held |
| 23 kinds of damage to one holder's folder | 20 held. Three shortened a segment, and broke |
| 224 restarts of all peers amid pins, compaction and takedowns; 4,096 pins; 20,000 roles through 32 faults | Held |

| Broken | How | At 020da4d |
|---|---|---|
| P3, P28, P38, P42, P53, P68 | [A segment that was cut short after an orderly stop was trusted](../bugs/repair/a-stop-vouched-for-a-shorter-segment.md). Acknowledged chunks got 404 while health said `healthy`, and a move lost them for good | The same |
| P46, P84 | [An order was carried out again after its reversal](../bugs/orders/order-came-back-after-its-reversal.md), which removed a peer for good | The same |
| P41 | [A chunk's takedown took 13.5 s](../bugs/deletion/takedown-took-two-deadlines.md) | 3.8 s |
| P77 | [A declared role that was deleted and suspended did not start on `resume`](../bugs/roles/resumed-role-stayed-deleted.md) | Not run |
| P31, P39, P57, P59 | [After a shortage had ended, a role's next call was refused](../bugs/full-disks/roles-refused-in-a-full-fabric.md) as needing an operator, with a wrong cause | The same |

The others held, P9 in one scenario only. Not checked were P72, the 24 hours of P13, overload in P52, the page, and P67 from 19a02d8.
In the `full-fabric` that broke, 38 of 160 roles refused calls until a pin was dropped. The tester did not show whether the reserve was used up, but [the record fits that](../bugs/full-disks/roles-refused-in-a-full-fabric.md).

A second tester followed the operator's manual. [A copy from a fabric of one forked the views](../bugs/views/copy-from-a-fabric-of-one.md), against P4 and P70, and
[`drain --wait` succeeded for a peer with the only copy](../bugs/checks/drained-with-the-only-copy.md), against P46. The other testers' finds have files of their own.

### Thirteen more aimed episodes

Each ran on an optimised dev build of 6a7f8e32 with seed 11, and at least once on a slightly earlier commit. The older builds had one run each. Where an episode needs new roles, they were built on fa8ebd4a.

| Episode | At fa8ebd4a | At 6a7f8e32 |
|---|---|---|
| `short-segment` | Acknowledged chunks got 404 | Held |
| `drained-keeper` | Lost calls and chunks | Held |
| `copy-of-one` | Decided a view twice, lost calls, denied chunks, and the peer exited | Held |
| `reversed-order` | A drain or a count came back in 6 of 40 pairs of orders | Held |
| `repeated-order` | Views still waited after two of four orders that got 200 | Held |
| `stalled-order` | Lost calls and chunks | Nothing was lost. **One run of six broke `deadline`** |
| `wrong-clocks` | Held. At 020da4d, keys ran twice | Held |
| `later-format` | Held, as at 020da4d | Held |
| `lent-chunk`, `nested-fields`, `full-of-timers`, `full-outboxes` | Held | Held |
| `full-of-bytes` | Not run | Held |

So the last six have never been seen to catch a bug.

- **A read of a 37-byte chunk again got its 503 after 13.8 s,** in `stalled-order`, from a holder that had just restarted and answered others at once. It was not traced. Time in a moving queue may explain it, which the manual allows and the check does not. [A bug that fits](../bugs/network/two-moments-in-a-queue-renewed-a-read.md) was fixed later.
- **`copy-of-one` first passed at fa8ebd4a,** probably since the others reached the copy at once. They are now paused for 1.5 s of the 3 s that the manual gives them.
  A peer on such a copy shows its old view's placement meanwhile, so `one-placement` now expects one holder in a view whose roster has one peer.
- **Three episodes first asked for more than is promised.** `full-outboxes` waited for 360,000 messages each way, which go one at a time, at about 200 a second. It now waits for 1,000 more after the faults.
  `wrong-clocks` ran under the load, whose timers follow the wall clock, and were days late. `repeated-order` took `unknown` health for a finished refill, and wiped a second disk too soon.

## The check of cefdae6a

The release build ran on 32 cores, with seed 10301. The suites shared the machine and its disk. Each run was made once, and none was repeated or cut off.
No run lost anything that was acknowledged, forked a view or gave a wrong answer. Nine broke a check of time. Those were [traced later](late-in-the-check-of-cefdae6a.md).

| Run | Cores | Result |
|---|---|---|
| The 21 fabrics of `everything`, all at once | 24 | 14 held. Seven broke `owed`, with one call each |
| `aimed`, with both older releases, 22 fabrics at once | The same 24, afterwards | 60 of 60 held |
| The second checker's 32 runs at full length, 10 at once | 8 | 30 held. `leave` and `undead` broke |

- **Seven fabrics each gave 504 to a call after they had recovered (P39).** Six were calls of the busiest courier, and one of a list whose slot's holder was "still catching up". Each value is in its final list, which 504 allows.
  All seven fell within the same 37 s, after different episodes. In the five records that were compared, the median call of a list rose from 0.15 s to 1 s or more in the same 10 s, while reads and `status` were no slower.
  Five of the seven noted that a sleep and a sync of the checker's own ran over a second late. That points to the shared disk, and by the episodes' lengths another fabric began `overload` just then. The disk's delay was not measured, and no run on a quiet disk confirms it.
  The seeds are 1030100, 1030104, 1030105, 1030108, 1030111, 1030115 and 1030116.
- **A removal took 67 s, where 60 are allowed (P46).** In `leave`, one of four peers left over lossy distant links, after two restarts. It finished, and nothing was lost. Views kept coming, but for over 20 s that peer's slots fell only from 343 to 309.
  The cores were saturated: `status` took a median of up to 0.26 s, against 3 ms without load. That may explain it, but the scene was also too slow [at edbfe6c9](#the-check-of-edbfe6c9), where starvation was unlikely. It was not traced.
- **A read of a 100 kB chunk took 13.0 s, and got the right bytes (P41).** That was in `undead`, before its first fault. A chunk has 10 s from when it last moved, and the check allows for that only where it knows the size, which this read's record lacks. So the record shows no breach, and can't rule one out.
  The fabric was slow as a whole: `status` took a median of 0.27 s, and 34 calls of the busiest courier got 504, most with no fault under way. That scene does not judge those.

## The check of cf93f655

The release build ran on 32 cores, with seed 10402. Each run was made once, and none was repeated. The suites shared the machine with two large simulations at idle priority, and its load average was about 140 halfway through.
No run showed a loss of anything that was acknowledged, a forked view or a wrong answer. Seven of 112 did not hold. Six of those read their data back, and `cycles` ended before its read-back.

| Run | Cores | Result |
|---|---|---|
| The 21 fabrics of `everything`, all at once | 24 | 20 held. One broke `answers` |
| `aimed`, with both older releases, 22 fabrics at once | The same 24, afterwards | 58 of 59 held. `cycles` broke |
| The second checker's 32 runs at full length, 10 at once | 8 | 27 held. `leave`, `undead`, `refilled-long-ago`, `full-fabric` and `chaos` on 15 peers broke |

`full-outboxes` ran apart, with seed 10401, for about 40 minutes, and held.

- **A ring of calls had not ended 60 s after recovery (P18, P79).** In `cycles`, 24 calls each go 59 hops round three roles at distant sites. The first had not given its result, though the fabric was `healthy` and no request of the load failed.
  It was slow, and not stuck: the ring's records run to the end of each peer's role journal. Started on copies of those disks, over loopback, the peers gave all 24 keys the right result within 2.2 s, and each role had counted exactly its 480 hops.
  The episode does not record the answers that it got while it waited. Neither promise gives a time, and the 60 s are the checker's.
  With that seed the episode failed again three times of three, and as often on cefdae6a. A copy of it that only watched for longer saw steady progress, and the right counts.
- **A removal took 68 s, where 60 are allowed (P46).** In `leave`, one of four peers left over lossy distant links. That time runs from the order's repeat after two restarts, and it was 103 s from the first order. In the first 58 of those, its slots fell only from 890 to 825.
  It finished, and cost no copy. The scene was also too slow at edbfe6c9 and cefdae6a, and this run fits [delay that wanders](late-in-the-check-of-cefdae6a.md#a-removal-of-67-s-repair-yields-to-delay). Repair's rate was not measured.
- **A fabric took 100 s to be `healthy` after a rollback (P39).** In `undead`, the refill took about 47 s. Another peer was then named for 50 s as lacking a body in one slot, and third copies of new chunks were late throughout. It ended with no order.
  When the check gave up, every peer was ready and all 160 lists took calls. The run's 65 answers of 504 were all for the busiest courier.
- **A read of a 300 kB chunk had no answer when its client gave up, after 14 s (P41).** That was in `undead` too, before any fault. The check took it for a small chunk, since a read's record lacks the size. Another such read at that gateway had ended 1.9 s earlier, and the next read of this chunk got the right bytes.
  Six more reads took 11 to 19.5 s, and succeeded. A chunk has 10 s from when it or its queue last moved, so the record shows no breach, and can't rule one out.
- **A fabric of 16 had not settled 75 s after an order (P39).** In `chaos`, one slot waited after a rollback and a loss of power, as the manual says, and `declare-lost` ended that. Third copies then stayed late, and peers said now and then that they had no majority.
  When the check gave up, 166 slots were still moving after a join, and all 162 lists took calls. Every peer said `healthy` from at most 7 s later, with no further order.
- **Twice in six blackouts, a fabric was not `healthy` within the scene's 20 s.** In `refilled-long-ago`, every peer was ready and all 160 lists took calls. Only third copies of new chunks were late, in one or two slots, and the peer that lacked them changed.
  P39 allows 60 s. The scene then gave `declare-lost`, so the record does not show how long it would have taken.
- **In a full fabric, 6 of 160 lists refused calls until a pin was dropped (P57).** The refusals named a full disk, and reads, drops and takedowns went on. The second filling held.
  That fits [roles that have used up the reserve](../bugs/full-disks/roles-refused-in-a-full-fabric.md), which P57 allows. The reserve is not in the record, so this is undecided.
- **Fifteen requests had no answer in 30 s, all at peers that the checker had paused.** That was seed 1040211 of `everything`. Its `refusals` left four of seven peers paused for 42 s, where it means at most 15. A paused gateway owes no answer.
  The three that ran took up to 14.2 s, around a stall of the machine of 2.7 s, and `deadline` held.

In `leave`, `undead`, `refilled-long-ago` and `chaos`, a request for `status` took a median of 0.1 to 0.4 s for most of the slow part, and about 10 ms or less once the load had ended. So starved cores can explain those four, but no run on a quiet machine confirms it.

## Verdicts

They are for cf93f655. *Held* means that no run of [its check](#the-check-of-cf93f655) showed it broken, and that the runs named here tried to.
A promise is also *broken* if one of the README's [known issues](../../docs/known-issues.md) breaks it. Those verdicts come from reading the issues against the list, and the runs do not repeat their cases.

| Promises | Verdict | Behind it |
|---|---|---|
| P1, P4, P6, P8, P10, P11, P28, P38, P83 | **Broken** by known issues; held in these runs | A cut-off copy from a fabric of one, or a folder that a move left behind, can fork the views. The copy then denies chunks and acknowledges calls that are lost, and nothing that rests on one history is safe there. Held: the load and checks of every run; the episodes of `losses` and `forks`; `order-behind-a-cut`, `unopened`, and random cuts |
| P2, P3, P82 | Held | The episodes of `losses`, `forks` and `orders`; `many-takedowns`; random faults |
| P5 | Held | Every calm, in fabrics of 3 to 25 peers. The known view of over 30 s on a saturated machine is within its limits |
| P7 | Held | `minority-reads`, and random cuts |
| P9, P76 | Held lightly | `tools`: one scenario, in two processes and on one and three threads |
| P12 to P17, P20, P22, P27, P29, P30, P33 | Held | The load and checks of every run; `large-reply`, `passed-call`, `role-pins`, `lent-chunk`, `wrong-clocks`. Not 24 real hours for P13 |
| P18, P79 | **Broken** in time, once, and otherwise held | `cycles` was too slow for its check, and each hop happened once. `large-turns`, `full-of-bytes`, `full-of-timers` and the couriers' calls held, and so did `full-outboxes` |
| P19, P90 | **Broken** by known issues; held in these runs | After [some restores](../../docs/backup.md#outside-resources), a resource takes a new effect for a repeat. Held: `outside-effects` in every run; `snapshot`, `restores`, `restored` |
| P21 | Held | `uncommitted-suspension`, and the second checker's `refusals` |
| P23, P49, P51, P52, P65 | Held | `ownerless`, `nat`, `twin`, `stalled-readers`, `ghost`, `overload`, `hot-role` |
| P24 | **Broken** by a known issue; held in these runs | A skipped field or a nested untagged variant can read back as another value. Held: `exact-values` |
| P25 | **Broken** by a known issue; held in these runs | A gateway whose build lacks a read-only method creates the role. Held: the episodes of `interface` |
| P26 | Held | `runaway` |
| P31 | Held | `new-build`, `requests`, `limits`. The one break of `answers` was the checker's own pause |
| P32, P70 | **Broken** by known issues; held in these runs | A replaced disk in a completely full fabric can stay short, and the copy from a fabric of one breaks P70 too. Held: `missing-file`, `short-segment`, `rot`, `wipe`, `slow-refill` |
| P34, P36, P37 | Held | `dropped-pin`, `file-takedowns`, `halted-takedown`, `read-by-a-role`, `many-takedowns`, `dead-bytes`, and these checks in `undead` |
| P35 | **Broken** by a known issue; held in these runs | The fences of roles' chunks keep their space for good. Held: `dead-bytes`, and the second checker's searches for unpinned chunks |
| P39 | **Broken** in time, twice, on saturated cores; and by known issues | `undead` and `chaos` on 15 peers both recovered late. Known: roles on a saturated machine, a full peer that keeps losing power, and a stand-in that is too small |
| P40, P47 | Held | Every run; `stop-beside-dead`, `gone-and-restart`, `upgrade` |
| P41 | **Broken** by a known issue; undecided for the slow reads in `undead` | A list of over 256 stored roles can take over 10 s. `deadline` held in every other run |
| P42, P50 | **Broken** by known issues; held in these runs | Under a proposer of the second release, a restart at an absent peer's address can wait. The old folders that fork the views break P42 too. Held: `stop-beside-dead`, `gone-and-restart`, `short-segment`, `new-address`, `all-move` |
| P43, P44 | Held | `dead-machine`, `site-loss`, `hiccups`, `one-fault` |
| P45 | Held | `full-survivor`, `repair-in-a-roll`, `repair-amid-pins`, `full-disk` |
| P46 | **Broken** in time, once, on saturated cores; and by known issues | `leave` took 68 s, and cost no copy. Known: past nine tenths full a replacement can wait for one more peer, and wandering delay can make a removal take minutes. `drained-keeper`, `reversed-order`, `slow-joiners` and `drain` held |
| P48 | **Broken** by a known issue; held in these runs | Views can wait with a lasting cut between two peers and a very slow disk. Held: `holes`, `partial`, `bridge` |
| P53, P55 | **Broken** by a known issue; held in these runs | An idle peer whose disk dies can stay ready and `healthy` for a minute. Held: the second checker's searches of the disks; `unopened`, and random cuts |
| P54 | Held | `commands`, and the causes that health named in the late runs. Not that the page agrees |
| P56 | Held | Both checkers' `full-fabric`; `small-size` |
| P57, P58 | **Broken** by known issues; P57 undecided in one run | A stand-in that is too small is filled again and again, and writes are refused. A journal that an older build let fill its disk takes no deletion. A full peer that keeps losing power may not catch up. Six lists refused calls in the second checker's `full-fabric`. The other `full-fabric`, `full-survivor` and `full-disk` held |
| P59 | **Broken** by known issues; held in these runs | Fences are outside the budget, deleted roles are never wholly freed, and a role that can't grow can make another's read wait. Held: `memory`, `full-of-bytes` |
| P60, P62, P63, P73 | Held | The episodes of `interface` |
| P61, P64 | Held | `tokens`, `requests`, `strangers`, `options` |
| P66 | Held | `rotation` |
| P67 | Held | `first-release`, `upgrade`, and random faults after an upgrade from 19a02d8. Not the changelog's steps |
| P68 | Held | `short-segment`, `unreadable-start`, `wrong-folder`, `later-format` |
| P69, P80 | **Broken** by known issues; held in these runs | An old build can hand on or lose a record's newer fields, and its trials can make turns wait. Held: `upgrade`, `new-build`, `nested-fields`. Not parameters or changed steps |
| P71 | **Broken** by a known issue; held in these runs | If a host without its archive and one more start after the grace time, their slots wait for `declare-lost`. Held: `snapshot`, `restores`, `restored` |
| P72, P89 | Not checked | These runs use neither the Python client nor the page. Both have tests in `checks/users` |
| P74 | **Broken** by a known issue; held in these runs | On a saturated machine, roles can wait over a minute after a site's restart. Held: `site-restart` |
| P75 | Held | `short-pauses` |
| P77, P78 | Held | `starts`, `ticks` |
| P81 | **Broken** by known issues; held in these runs | An older build at another member's address can report for it, and a message that waits for room is not listed. Held: `listings`, in a whole fabric |
| P84 | Held | `cut-orders`, `waiting-order`, and the episodes of `orders` |
| P85 | Held in part | `site-restart` for the return of roles. Not the removal after 7 days |
| P86 | **Broken** by a known issue; held in part in these runs | Repair does not yield below 100 kB/s for each peer. Held: `lines`, between distant sites, which does not check yielding |
| P87 | Held | `limits`, `large-reply`, `stalled-readers`. Not the 120 s of an unread reply |
| P88 | Held | `options`, `wrong-folder` |
| P91, P93 | Held in part | `tools`. Not `sweep`, `report` or the planted bugs |
| P92 | Held in part | `tools` for a replay and `--shrink`. Not the timeline, or a sweep's printed command |
