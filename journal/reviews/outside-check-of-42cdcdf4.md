# The outside check of `42cdcdf4`

This repeats [the check of `a63ae0bb`](outside-check-of-a63ae0bb.md) after S3, shelves, batches, quiet datagrams and thin uplinks.
No run showed a loss or a wrong answer. **Two reproductions that passed at `c39260df` fail again.**

All used release builds with couriers, on 14 cores. The aim was to keep those under 70% busy, and it was missed: they averaged 75%, and were over 85% a third of the time.
In the three minutes before that count they were about 95% busy, partly with a compiler.

| Run | Result |
|---|---|
| `everything`, seed 7201 | 21 of 21 held, in 345,000 requests |
| The second checker, seed 7202, with no upgrade | 29 of 31, in 865,000 operations |
| The five new episodes, `datasets` and `upgrade`, seed 7203 | 5 of 7. Both failures were the episodes' own |
| The 17 reproductions of the bugs of `ef8cb30d` | 17 of 17 |
| The 90 of earlier bugs | 82 pass as written, and 5 [as ported](outside-check-of-c39260df.md) to today's wire and options. 2 fail. `mixed_builds_never_healthy.py` was not run, as [its case can't occur](../decisions/views/ending-mixed-operation.md) |
| On `961e0598`: 18 aimed episodes, seed 7102, with the upgrades from `ef8cb30d` and `19a02d8`, handovers, lost files and restores | 18 of 18 |

## The new episodes

[The list](../../checks/promises.md) gained P110 to P118. The figures are from trials with seed 7101, on `b94f9a7e` or `961e0598`.

| Episode | Promise | What it saw |
|---|---|---|
| `lost-base` | P110 | A new version mends a lost chunk, accepted or not, and a taken-down one is refused. Its first draft expected exit code 1 for that, where the manual has 2 for bad input |
| `mirrors` | P109, P111 | 174 publications and 422 reads, while each of three sites failed in turn |
| `deleted-roles` | P112 | 6,000 roles, with 0.6 to 2.2 MB of shelves on each peer. Every repeated key got its first answer |
| `batches` | P113 | 5,154 payments each got their own running sum, and 2,001 calls came in order. It does not see the batches' sizes |
| `max-upload` | P116 | 19.6 to 19.7 Mbit/s in each 5 s, under a cap of 20 |

None was tried against a build with its bug.

## Each failure

| Where | What | Cause |
|---|---|---|
| `site_restart_feeds_itself.toml`, simulated | A peer has not caught up 70 s after the load ended (P39) | **A regression.** Seeds 1 and 2 fail, and pass on `f7d0eace`, though 140 reads fail there on the first. Seed 1 also fails on `c9545047` and `b94f9a7e`. One slow host is overloaded by the preload, before the fault, and stays so. With no load, 144 peers still ask for receipts 400 times a second. One peer of that host gets 79 of those, which is its commonest frame by nine times, and its comparisons time out. Only an asker that is itself late asks less often |
| `drop_evicts_full_peers.py` | 10 s after a full fabric was emptied, 56 of 300 slots had two sites, under `healthy`. It then took 874 chunks, where it had taken 1,233 (P60) | **Open.** 3 of 4 further runs lose sites too, and 3 of 4 on `c9545047`. The peers report room over about a second, and slots move 2 s later. Left alone, all had three sites again within 20 s. The planner's rule was not found. The one earlier pass may have been luck |
| `chaos`, 15 peers | Eight reads of chunks had no answer for 13.6 s or more, soon after all peers lost power (P41). Recovery took 65 s | **Open.** The cores were 75 to 98% busy. Three of the chunks had at most 3,000 bytes, so their own progress is no excuse. A guess: they waited for a window, where the 10 s run from when the queue last moved, as P41 allows. One repeat on half-idle cores held, with recoveries of 2 to 7 s, but it drew other faults. It does not undo the failure |
| `full-fabric` | 59 of 160 lists refused appends (P57) | The known issue of the reserve |
| `lost-base` | A spoiled chunk was never named as lost | The episode's race. Two holders logged their rot before the third copy was spoiled, and all three disks ended with a copy that has the right hash. It now pauses the peers while it spoils, and held with the same seed |
| `mirrors` | One S3 read got 503 in a step that began while a site was lost | The episode's error, **not yet mended**. The step went on to ask a wiped peer 0.14 s after its start, which rightly said that it had no view. Readers should get those peers back only once they are ready |

## Not checked

- P114, P115, P117 and P118 have no episode.
- The other aimed episodes, an upgrade from `020da4d` under load, and fresh simulated seeds.
- Later changes to detours, quorum checks, the answers to checks of receipts, tar archives, and shared and uncached reads under `/d/`.

Three rows of the list got weaker with the product. P107's refusals begin after seconds, not one, and P32 and P47 allow an exit for bad shelves.
