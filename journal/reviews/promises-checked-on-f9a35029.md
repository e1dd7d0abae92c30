# The promises, checked on `f97a3c99` and `f9a35029`

Someone who wrote none of the code ran [the independent recorder](promises-checked-on-9e969d87.md) on release builds, and added cases from reading what is new since `8bcc9870`.
It had four cores of a machine whose load average was 130 to 310. Random faults again found nothing new. The aimed cases found seven things.

## Finds

| Promise | What was seen | On `f9a35029` |
|---|---|---|
| P110 | Three peers joined, took slots and were declared lost. The witness was then as before they came, so the next version was acknowledged with 134 of 601 files missing. `8bcc9870` stored them again | Mended. 115 lost files were stored again |
| P70 | After a power cut, a peer that had started once on an empty folder was refused as a fork when its true folder came back. With two such peers, and the `declare-lost` that `status` asks for, 9 of 40 chunks gave 404 and 9 of 40 lists were empty. `8bcc9870` lost none | Mended. Empty and old folders held, on one peer and on two |
| P141 | A token with 1 MB made roles keep 12 MB of rejected arguments | Mended |
| P141 | With one holder down, the stock command stored 12 MB under a quota of 10 MB | Mended for a holder that is marked down. One that has just failed still costs the count a third, which is a known issue |
| P109 | A gateway slept through a `--private`, woke with no line, and served the dataset to anyone | Mended |
| P109 | A gateway that is cut off serves what was retired or made private during the cut. It gave 503 before. One that has missed a backup's `--resume` counts as cut off | Meant. **The promise was weakened,** and the recorder now excuses it, 13 times in these runs |
| P110 | `dataset commit` keeps its parent's taken-down file, which is not served. This was seen on a build between the two | Meant. The promise now says so |

## Counts

| | `f97a3c99` | `f9a35029` |
|---|---|---|
| Runs, and those that held | 107, 93 | 112, 108 |
| Operations recorded | 1,019,586 | 446,888 |
| Kills, losses of power, pauses | 246, 260, 138 | 163, 100, 58 |
| Wipes, rollbacks, minorities | 77, 22, 47 | 16, 11, 20 |

On the last build the scenes of random faults ran for a third of their usual time. There, **nothing acknowledged was lost, no call ran twice, and no read gave wrong bytes.** All 131 doctored records were caught.

| Aimed at, on `f9a35029` | Judged | Verdict |
|---|---|---|
| A hot list on 28 peers, while gatherers and holders are killed, paused and cut off | 55,430 operations, 50,401 requests gathered | Linearizable, and at most once |
| Gateways' chunks and pages, against takedowns, retirements and `--private`, also cut off and paused | 16,371 reads in all aimed cases | Held, within the limit above |
| Small changes to a large tree, beside takedowns, freeing, dropped pins and rot | 18 publications | Whole, or refused |
| Rival commits and tags under faults | 182 commits, 9 tags | None lost |
| A dataset's quota while its count is a guess | 70 looks | Held |
| Batched fetches against kills, losses of power and saves | 18 fetches, 55 saves | No torn file, and no save lost |
| Tokens: scope, 30 s after `revoke`, after a restore | 165, 774 and 200 requests | All refused |
| Revoked hosts; power cuts amid starts; kept failures and captures | 2 hosts; 1 run; 4 kinds of fault | Held |
| Mirrors of an origin that changes and fails | 29 syncs | Each a tree that it had |
| A rollout and its undoing, with a host killed as it switched | 4,693 appends | All kept |
| Folders of all five releases, after a stop and a kill | 20 upgrades, 1,047 calls under way, 14 capped peers | Whole |
| Fields that the new build lacks, from the three releases whose test program has such a role | 6 upgrades | Kept. Other writes wait, and name the field |

## Runs that did not hold

| Build | Flag | Verdict |
|---|---|---|
| Last, 3 runs | A removal took 82 s, a repair 120 s and a refill 77 s | **Not passes.** Each ended by itself, with nothing lost, on cores that were given over three times their work. Moves now yield to requests, which may add to this. With the same seeds and only these three at once, each recovered within 16 s, but one write took 13.9 s to be given up, which was not traced |
| Last, 1 run; first, 2 | Health listed up to five chunks as lost, for under 40 s | In the last, all five were from calls that had no answer, which the manual allows, and all read back. The first two were not traced to hashes, and no read failed for them |
| First, 3 runs | A version's added bytes were too low | A known issue |
| First, 1 run | Three requests took about 13 s, amid a take-over | Not traced. It may be the load |
| First, the rest | The finds above, and four faults of the new cases or the recorder | Mended and run again |

## Not checked

No native client's own memory of chunks, though gateways share its code. No role past its capacity, no mirror over S3, and no forged or failing rollout. No upgrade of the examples' programs. No sweep, soak or review of changed tests was part of this check.

## Repeated on 8eb16274

Two changes to failovers were reverted after this check, so a short form of it ran again on `8eb16274`. All 17 runs held, with 178,314 operations. Folders of `954cd35a` with capped peers were among them.
