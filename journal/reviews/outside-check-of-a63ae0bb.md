# The outside check of `a63ae0bb`

This repeats [the check of `e96d2df3`](outside-check-of-e96d2df3.md) after direct bodies, clients' datagrams, the caller's window, the stored index, the disk queue and datasets.
No run showed a loss or a wrong answer. All used optimised development builds with couriers, side by side on eight saturated cores, and briefly on sixteen. So starvation is a doubt in most failures.
`c02b3645` is from before [control went first](../decisions/network/control-first.md), and before the last mends of the index and of datasets. It had losses that these runs did not find.

| Run | `c02b3645` | `a63ae0bb` |
|---|---|---|
| `everything` | Seed 6701: 20 of 21 held | Seed 6801: 19 of 21 |
| The second checker, with no upgrade | Seed 6702: 30 of 31, in 848,000 operations | Seed 6802: 27 of 31, in 647,000 |
| The new episode `datasets` | Seed 6703: held, with 474 publications | Seed 6803: held, with 307 |
| The 17 reproductions of the bugs of `ef8cb30d` | Not run | 17 of 17 |

`datasets` fails as it should when the catalogs' pins are dropped before the comparison.

## Each failure

The numbers are those of [the list](../../checks/promises.md). A repeat has the same seed, and at most four fabrics beside it. It does not undo the failure.

| Where | What | Cause | The repeat |
|---|---|---|---|
| `c02b3645`: fabric 670117, `turmoil` | An append to the busiest courier got 504 just after recovery (P39) | **A new known issue.** Each append calls one list, and effects for one target go one at a time, as at `ef8cb30d`. An append takes 0.2 s there, three came each second, and they had piled up for 30 s. The median then fell from 10 s through 6 and 5 to 0.3, in 35 s, while its reads took under 0.4 s. The queue itself is not in the record | None |
| `c02b3645`: `full-fabric` | 98 of 160 lists refused appends (P57) | The known issue of the reserve | It held on `a63ae0bb` |
| Fabric 680118, 25 peers, `turmoil` | No recovery in 60 s (P39), so nothing was read back | Probably starvation: by a slip, 23 fabrics ran at once. All peers were up after 5 s, but a view came each second, and no survey found them all ready in one view | Held |
| `restored` | A refill took over 40 s, and ended within 55 (P71) | The same minutes | Held |
| `refilled-long-ago` | Twice not whole 20 s after a blackout. Once 18 of 160 lists did not answer | The same minutes | Held |
| `one-fault` | 10 of 575 requests failed with one pair cut (P48) | Probably starvation. Peers logged overload, and requests took 5 to 10 s before the cut too | Held |
| `chaos`, 15 peers | 51 requests took too long. 110 s after the last fault 56 slots were short, and 52 of 162 lists did not answer. The read-back held | Probably starvation. Its start, with no fault, took 81 s, and frames waited up to 4 s | Held |
| Fabric 680119, `overload` | A file's read got 503 after 20.7 s (P41) | **Open.** The episode starves that gateway, which answered others. A guess: the file's list and its first part each had 10 s | None |

Since `c02b3645`, a late peer slows its repair on purpose. That may have added to the slow recoveries. The two commits met different loads, so a regression is not ruled out.

## Changed tests

These were reviewed against `f7d0eace` by someone who wrote none of them, by reading unless a run is named.

| Change | Verdict |
|---|---|
| `misses_go_round_the_cache…` allows the window's refusals | Was weaker: refusing everything passed. **It now needs a third served**, and 55% are. Its costlier bytes only restore the shortage of CPU |
| `no_crash_failure…` allows dropped pins after a start | Weaker than its note said: it excused every tiny index. **It now needs a manifest**, from before that start or made by it. Either alone fails, on seeds 169 and 805 |
| `acknowledged_chunks_survive…` lets index files stay | Was unbounded. **They must now name nothing, and be under 16 KiB.** The most is 8,218 bytes |
| `deleted_segments_are_wanted_again…` keeps the default index | Narrower. Run with drawn indexes, it fails: bodies still count as held just after the deletion. `index.rs` and `wire/vanished.rs` have the stored cases |
| `Rig::reopen` allows 2 s | Looser for one pause, but it bounds their sum. With the default index, no pause was over the old limit in a run |
| Slots are dropped name by name; checkers read through `inspect`; half of the tunings have a tiny index | As strict, but that `recovery.rs` takes an unreadable index for one that holds and wants nothing |
| The deletion check excuses a bad index block on a rotten disk | Weaker, and narrow |
| Memory of 8 bytes a name; the deleted test of forgotten names | Stricter. But an index with no room on disk may take 80 bytes a name, where it had 52, and no note said so |
| `peers_whose_index_fills…` fills again after the restart | Weaker: a full peer need not start full. Stricter in that it must fill |
| `rot.rs` rots the index later; three tests delete markers; two count them; `grace.rs` reports copies; `Fabric::stop` unlocks; the datagram tests' format | As strict |
| `deleted_segments_are_fetched_again…`; `costs.rs`; `cache.rs`; expected failures that now must pass | Stricter. A chunk write's packets end at 45, down from 47 |
| `false_alarm` excuses leftovers | Weaker, and narrow. It needs a body that most holders want and have no room for |
| The simulated operator repeats one more `declare-lost` | Sound: only the scenario's own order, given while the peer counted as up. It would hide a bug that drops such an order |
| The router's tests submit past the window | The same assertions, but they no longer meet the window |
| `reads_go_before_a_refill` replaces the test of fixed rates | As strict. It bounds the reads' tail and the refill's speed |
| `longest-log-wins.toml` | Sound by its author's counts. Why the old workload stopped catching the bug is unknown |
| `busy_processors_shut_hardly_any_gate` | New, and fitted to the result: three shuttings, and no chunk over 128 KiB |

## Not checked

- The list gained P105 to P109, and corrections to P41, P61, P96, P102 and P104. Only P104 gained an episode, which has no links, modes, quotas or takedowns, and no wide-area network.
- Fabrics this small are not expected to store their index (P103). Datagrams and direct bodies were not counted. The load is HTTP, so clients' datagrams were hardly tried.
- The other aimed episodes, upgrades from earlier releases, and fresh simulated seeds.
- A later change of six lines in `load/src/transfers.rs`.
