# The promises, checked on `1161d4ce` and `86b33daf`

Someone who wrote none of the code ran [the independent recorder](promises-checked-on-6bb6d23d.md), the sweeps and a soak of two hours, on a machine whose load average was mostly 90 to 180.
The full check ran on a release build of `1161d4ce`, and a short one on a development build of `86b33daf`. **No record showed a loss, a call that ran twice or wrong bytes.** But `1161d4ce` had a loss that this check missed.

## Finds

| What was seen | Now |
|---|---|
| With a named token, Python and fsspec could read no dataset file of several parts | Mended by `487a9bf4`, and checked again |
| A quota of 3 MB took up to 4 MB beside a restarting holder, in 10 rounds of 18, even with `4d8c44ce` | Mended by `fdd721d0`. None of 36 rounds has acknowledged more than 3 MB since. Refused chunks came on top, up to 0.22 MB in the 12 rounds whose disks were measured for it |
| Seed 9901643: a peer panicked in the meter of hot roles, where calls that came at one instant gave no finite rate | Mended by `bc48f4c5` |
| Harsh seed 9960401: a peer that had lost files stayed out as a fork. `6f3395fd` passes it | It passes on `86b33daf`, which narrowed that rule |
| Harsh seed 9952947: a peer lost power and 40% of its files, started, and then got an intact older copy, which goes further. It stays out until it is emptied. `6f3395fd` does the same | **Open,** and a known issue. Nothing is lost |
| Seed 9921206 on `03bf3a46`: a wiped holder kept losing slices of a role's image, and had not caught up after 120 s. It has 2% loss, a site without UDP and a drawn tuning | **Open.** Probably the known crawl over TCP, which was not proven. It passes on `86b33daf`, with no mend |

**What this check missed.** [A review](changed-tests-since-6f3395fd.md) found that `declare-lost` of one peer shut the true folders of others out, and lost their data. Over 80 live cases of clones and stand-ins had held here, because each named only the harmed peers in its orders.
With such an order added, the true folder stayed out in 4 cases of 4 on `1161d4ce`, and in none of 10 on `86b33daf`.
That order still gives up appends that only the named peer and a folder that is away have, as it does on `6f3395fd`. Their chunks come back with that folder.

## Sweeps

| Build | Plain | Failed | Harsh | Failed |
|---|---|---|---|---|
| `6f3395fd`, from seeds 9800000 and 9850000 | 2,200 | 0 | 1,000 | 0 |
| `03bf3a46`, which has the code of `1161d4ce`, from 9900000 and 9950000 | 11,800 | 2 | 10,200 | 2 |
| `86b33daf`, from 9940000 and 9970000 | 700 | 0 | 1,800 | 0 |

The aim of 20,000 plain seeds was missed, for lack of processor time.

## Recorded runs

| | `1161d4ce` | `86b33daf` |
|---|---|---|
| Runs, and those that held | 23, 22 | 7, 7 |
| Operations recorded | 339,089 | 42,839 |
| Folders of all five releases, with two capped peers where the release has caps, and appends under way | After a stop and after a kill | After a kill |
| Cases of clones, stand-ins and returning folders, all of which held | 40 | 22 |

The first build's runs had 76 kills, 56 losses of power, 43 pauses and 22 wipes. Two met a site's return with a second fault. A control run that loses data on purpose was caught.

**The run that did not hold** ended with one peer of four at a new address, one rolled back and one rebooted. The fabric waited for `take-over`, as the manual says, and the recorder does not give that order. So nothing was read back, and it is no pass.
In it a gateway also served two files of a version that had been retired half a second before it was cut off, which the guarantees allow.

| Left out last time | Judged | Verdict |
|---|---|---|
| Mirrors on a miss from Python, fsspec and S3, while files change and peers fail | About 1,400 reads, on four builds | Always one of the origin's editions, and no false absence. An fsspec walk can get 410, since each miss retires a version |
| The AWS command, rclone, botocore and s3fs with a token's keys, also presigned | Over 500 whole trees | Exact, refused out of scope, and ended by `revoke` |
| A region without room, filled in five steps with a blackout after each | 2 runs | Every sampled slot kept two regions, and no data was lost |
| A public mirror that is retired and then closed, in three ways | Both kinds of mirror | It stayed closed |

## The soak

Five peers in three sites ran for 122 minutes. A restore under a false clock first wound their views to 2,131,753,013, which is 99.3% of 2^31, and pins' ids to within 1% of 2^53.
They began on a development build of `6f3395fd`, and moved to `03bf3a46` by restarts in minute 85. A separate run crossed view 2^24 on `6f3395fd`.

It had over 380,000 requests, 2,864 publications, 860 passes of a mirror, 19,658 reads of one that fetches on a miss, and 338 tokens, each of which met its quota and was revoked.
There were 280 faults, among them 40 wipes and 40 replaced peers. **No answer was wrong, and no request of the load failed.** The slowest call took 4.9 s, and all 3,598 permanent chunks were read back.

| Minute | 1 | 15 | 30 | 45 | 60 | 84 | 90 | 105 | 120 |
|---|---|---|---|---|---|---|---|---|---|
| A gateway's memory, MB | 27 | 94 | 117 | 124 | 130 | 142 | 100 | 149 | 155 |
| Its open files | 51 | 70 | 70 | 77 | 82 | 89 | 89 | 97 | 101 |

Memory still rose by about 0.4 MB a minute, under a limit of 512 MiB, and that is not traced. Open files rose with the cache, which had not filled. Neither gateway's folder passed 87 MB.

## Not checked

The changes to the core after `86b33daf`, which are `fe8c69ff` and `a506adf7`. No rollout or switch, no watches, no `--allow-origin`, and no live fabric of over nine peers.
The old releases were stock programs, so no async call of a user's role was under way in their folders. The doctored records were not run again after the recorder was adapted.
