# The promises, checked on `967bb1cf` and `6bb6d23d`

Someone who wrote none of the code ran [the independent recorder](promises-checked-on-9e969d87.md) on release builds, and added cases from reading what is new since `8eb16274`.
It had four shared cores of a machine whose load average was 30 to 215. On `6bb6d23d`, **nothing acknowledged was lost, no call ran twice, and no read gave wrong bytes.** One promise is broken there, and two bounds of time were missed.

## Finds

| Promise | What was seen | On `6bb6d23d` |
|---|---|---|
| P70, histories | A clone read its journal as damaged once, and crashed before it had recorded that. Its original then joined the clones, lost four acknowledged appends, and no fork was reported. `8eb16274` held. But that build lost data in the opposite case, two true folders behind damaged starts, where `declare-lost` led to 9 wrong reads of 80 | [Mended](../bugs/views/a-damaged-start-shut-an-intact-copy-out.md). Both cases held |
| P148 | A `rollout start` within a second of a switch's decision left some hosts on each release, in 4 runs of 4. It shows only if hosts report out of step | Mended, as seen on `ac197c32` |
| P170 | With no fault, 404 for files that the origin had: after `dataset commit --delete`, amid a second `mirror add`, right after the first, for a long path, and for a folder not yet read | Mended. Two ways to get stuck are known issues |
| P141 | While one holder of three is killed and restarted about once a second, the stock command stores up to 4 MB under a quota of 3 MB. `token list` shows the excess. `8eb16274` does the same. Holders that pause, hang or are cut off do no such harm | **Open,** in 2 tries of 4, and 10 of 11 on `f0677dea`. Not traced |
| P160 | A region lost power about 7 s after another had restarted. One of its peers was marked down only for silence, so writes waited 4.5 s, not 3. None failed | **Open,** in 1 blackout of 11, and once on `f0677dea`. The other ten took at most 1.2 s. The recorder did not stall, but an overloaded peer is [meant to be found slowly](../../crates/core/detector/README.md), and that was not ruled out |
| G7 | A write of 60 bytes under a pin began 25 ms into a cut of two peers of five. A gateway of the majority had not answered it after 14 s, while it answered others promptly | **Open,** seen once. Not traced. [The last check](promises-checked-on-f9a35029.md#runs-that-did-not-hold) saw one of 13.9 s |

## Counts

| | `967bb1cf` | `6bb6d23d` |
|---|---|---|
| Runs, and those that held | 109 standing, 104 | 129, 123 |
| Operations recorded | 407,495 | 386,099 |
| Kills, losses of power, pauses | 150, 102, 46 | 179, 128, 72 |
| Wipes, rollbacks, minorities | 24, 11, 25 | 14, 6, 43 |

Scenes of random faults ran for a third of their usual time on the first build, and a quarter on the last. All 131 doctored records were caught. On builds between the two, 45 more runs recorded 225,694 operations, and showed only the above.

| Aimed at, on `6bb6d23d` | Judged | Verdict |
|---|---|---|
| Clones with a damaged start; true folders after damaged, old and empty ones | 6 runs; 6 runs | Apart and whole; rejoined |
| Mirrors on a miss, while files are rewritten in place, the origin fails and peers fail | 764 whole and partial reads, 2 crowds of 32 | One edition for each read and address, and one fetch for a crowd |
| False 404s, also while files make room; takedowns and `--private` | 1,722 reads; 24 | None; refused |
| Watches that resume at other peers through faults; a closed dataset and a revoked token | 3,294 events; 15 watches | In order, no version missed; all ended |
| S3 keys, signed by the checker's own code: scope, dates, caches and `revoke` | Each also presigned | Held |
| Regions named anew under load, at times amid a blackout, and then one dark | 11 rounds | No request failed in a calm move, and every slot kept its quorum |
| An heir or third holder that fails as a failover overlaps, also across a lossy network | 12 rounds, 7,177 operations | Linearizable, and no minority acted |
| A hot list on 28 peers, while gatherers and holders fail | 7,023 requests gathered | Linearizable, and at most once |
| A holder of slots over 64 MiB that returns after its grace, and a second fault | 2 rounds | Nothing lost |
| Folders of all five releases, after a stop, a kill, a move and from archives | 20 upgrades, 800 calls under way, 14 capped peers | Whole |
| The switch, met by kills, power cuts, pauses, cuts, `undo`, a second start, and hosts that were away, wiped or rolled back | 12 runs, 50,364 appends, 16,873 chunks | Ended everywhere, with all kept. With no fault, all 3,780 requests succeeded |

The switch ran on a development build of `ac197c32`, whose test program can pose as the next release. Rollouts' code has not changed since.

## Runs that did not hold

| Build | Flag | Verdict |
|---|---|---|
| Last, 3 runs | The three open finds | **Not passes** |
| Last, 1 run; first, 2 | Requests took 12.5 s | **Not passes.** The recorder itself stood still for 1.5 to 2.1 s as they began or ended |
| Last, 1 run | A path that had been a folder gave that folder's list | The known issue of a folder that becomes a file |
| Last, 1 run | The damaged clone's fellows were never admitted | Probably the case's fault, which waited for that while the third rebooted voter was dead. With the wait removed, three seeds held |
| First, 3 runs | The checker failed on an `added_bytes` of null | That is now documented, and is not judged. The same records then held |

## Not checked

No switch that changes a stored format, or on the last build. No mirror on a miss over S3 or from Python, no fsspec, no stock S3 client with keys, and no `--allow-origin`. No region without room. No drain of a peer that keeps large leftovers. Stand-in copies did not land. No sweep, soak or review of changed tests was part of this check.
