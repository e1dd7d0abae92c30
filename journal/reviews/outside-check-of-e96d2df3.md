# The outside check of `e96d2df3`

This repeats [the check of `c39260df`](outside-check-of-c39260df.md) after datagrams, the index's budget, and the last mends of handover, lost chunks and placement.
No run showed a loss or a wrong answer. All used release builds with couriers. The numbers are those of [the list](../../checks/promises.md).

| Run | Commit | Seed | Held | The cores |
|---|---|---|---|---|
| `everything` | `e96d2df3` | 5601 | 19 of 21 | 16, 90 to 98% busy |
| The second checker, with no upgrade: 862,000 operations | `e96d2df3` | 5602 | 29 of 31 | 12 beside a CI run at first, and then 16, up to 94% busy |
| The 17 reproductions of the bugs of `ef8cb30d` | `e96d2df3` | Fixed | 17 of 17 | Beside a CI run |
| Five fabrics that use datagrams, [below](#datagrams) | `542e8718` | 5501 | 5 of 5 | Saturated |
| Four small fabrics on a wide-area network, which use none | `542e8718` | 5501 | 1 of 4 | Saturated, with a load average of up to 240 on 32 |
| Old segments deleted six times under three peers | `542e8718` | 5501 | 1 of 1 | Saturated |

17 more fabrics were started on `542e8718` and stopped with no verdict, to free the cores: ten that use no datagrams, and seven that starved.

## Datagrams

**A wrong guess:** that every run with `--wan` uses them. Like trunks, they need five peers in the far site, and a count on the wire of six peers in three sites found none.
So in the two suites only one fabric each uses them, of 25 and of 15 peers, and both get only random faults. Overloaded peers leave them too: 15 starved ones sent none for 50 s. These runs were made for them.

| Fabric | Faults | Seen |
|---|---|---|
| 25 peers | `nat`, `new-address`, `partial`, `one-way`, `rotation` | Requests failed only in `one-way`. One peer's wire had 5 to 80 datagrams a second, but for 30 s with none |
| 25 peers | `all-move`, `minority`, `lossy`, `site-loss` | Requests failed only in `all-move` and `minority`. Datagrams were not counted |
| 15 peers in three sites | The second checker's random faults | 43,780 operations. Datagrams were not counted |
| 10 peers in two sites | One at a time at a hot owner: no UDP, NAT, a new address, a cut pair, a kill, a power cut, pauses | No request through another gateway failed. Datagrams were not counted |
| The same | Only datagrams were disturbed: each repeated three times within 15 s, 30% up to 3 s late, lost one way, lost if over 250 bytes, 40% lost. The owner was killed twice | 76,000 datagrams and 40,022 operations. No call ran twice, or after a 503 |

In the last, datagrams fell from 1,650 a second to 490 once some had been late, and to 23 after all the faults. That is the known issue of the growing time on the trunk.

## Each failure

| Where | What | Cause |
|---|---|---|
| Fabric 560120, `budgets` | A write was told that the fabric is full at 67.8% of the sizes, where the check wants 85% (P57) | **Open, cause not found.** Three of five unequal peers had filled. The episode followed `memory`, began with new sizes, and ran on saturated cores. Alone on quiet cores it held on three seeds, as it did on `542e8718`. With `memory` beside it on quiet cores, seeds 560120 and 560123 held, and **560124 failed too**: writes got 503 for 6 s, from 37% full. The two smallest peers were full, and had yet to hand their slots over. That resembles the known issue of writes that outrun the moves, and starvation does not explain it. `python3 -m checks.outside --binary=target/release/couriers --peers=5 --seed=560124 --rate=60 --calm=0 --couriers --faults memory full-fabric` made that run |
| 560106, `delays` | `put` on a slow line said that no peer answered within 10 s | The symptom of the known issue of the first view. That view was not measured |
| `full-fabric` | 79 of 160 lists refused appends until a pin was dropped (P57) | All five disks were full, at 92%, and refusals named a full disk. 209 appends got 504 in its two rounds. It failed with one list at `c39260df`, and fits the limit of the roles' reserve, but the reserve is not in the record. So a regression is not ruled out |
| `one-fault`, six peers with no datagrams | 17 of 1,341 requests failed after one peer lost power (P43) | Undecided, and starvation is a doubt. The appends that got 504 began within 2 s of the cut, and the one that was read had no answer from that peer. Peers logged overload before and after it. The run's other 11 faults failed no request, and neither did a power cut in two runs on `542e8718` |
| `542e8718`: `leave`, three peers | A removal took 77 s, where 60 are allowed | Probably starvation, as below. Four slots were still being copied at 60 s. It held on `e96d2df3` |
| `542e8718`: `one-fault`, and the scene of disturbed datagrams, each with six peers | `degraded` for over 60 s after the faults. One read of a chunk took 12.6 s | Probably starvation. Peers logged overload, and the slowest read grew from 1 s to 10 s as other runs were added. A changing handful of slots lacked bodies, and both fabrics were healthy within 35 s of the limit, once the load had stopped. `one-fault` recovered each time on `e96d2df3` |

In `memory`, three peers logged that their index of chunks fills the memory at the moment when roles had used it up. No check failed, but that message names the wrong cause.

## Changed tests

These were reviewed by reading, by someone who wrote none of them.

| Change | Verdict |
|---|---|
| `2ae06837`: two planted bugs get direct tests, and one scenario reads earlier | Sound. Each test asserts the outcome with and without its bug, and the scenario keeps its faults. No random schedule covers forgotten takedowns any more |
| `fe904c8a`: only a `declare-lost` needs its mark | As strict. No other fault fires when its mark never comes, so the others still count as idle |
| `1a5e279c`: the page's five known issues become tests | Each has a test on live peers, where two had a doctored view. The missing peers may now take 60 s to show, not two refreshes |
| `f0d14f9b`: two planted bugs also turn the quick fetch off | Sound. They still show that the checkers see a false `healthy`, though no longer for a single slip |
| `b3ae5799`, `d4506d17` | Stricter: one more aimed scenario, and an expected failure that must now pass on the same seeds |
| `d13c6e3a`: the audit excuses a move to a peer at its share | Weaker, and narrow. It needs a sized peer at 102% of its share, and most copies' holders saying that a slot more would not fit. Short slots and crowded sites keep their own checks. It restates the planner's rule, so it can't find a fault in that |
| `e96d2df3`: only a sole holder's refill waits for strangers | It adds no test of its own. Its one version for the whole fabric errs towards waiting. A doubt, older than it and not run: a second refill of that slot overwrites `refilled`, and seems to end the wait for a joiner that went down between the two |
| `0f076405`: a deleted old segment is noticed at the next survey | Safe within A2. The index still has the names, so a read gives no 404, and a sync checks its own file. Live, two deletions were noticed in 0.8 and 2.6 s, and the copies came back after all six, three of them followed by a restart. P32's 4 s leave out the time to list the folder. If handles run out between the two listings, nothing looks again until the folder changes |

## Not checked

- The aimed episodes, upgrades from earlier releases, and the 90 reproductions of earlier bugs were not run again. So the last mends of handover and lost chunks met only the suites and the 17 reproductions.
- The five fabrics for datagrams were not run again on `e96d2df3`.
- P100 had only repeats and a rotation: no altered datagram, and none from a removed peer. P101's 4 s were not timed, and no run filled an index (P102).
- P72, P89 and P98 still have no episode.

## Fresh seeds

No seed lost data or answered wrongly. The three failures are not traced.

| Sweep | Seeds | Failed |
|---|---|---|
| `sweep` | 7700000 to 7705000 | 7700332: a list waits for a lost holder. 7701796: full disks stay short of three copies |
| Overlapping faults | 7710000 to 7711000 | 7710510: a slot stays out of place |
| Orders | 7720000 to 7720300 | None |

A run of 15,000 more was stopped before it printed a result.
