# The five goals for datasets

Three peers, the client and the rival shared four cores of a Xeon virtual machine whose load average was 70 to 140 on 32 cores, with up to a third of the time stolen. So trust ratios, and those only to about a third.
The program is a plain release build of the datasets' code of `20fcf28d`, on the core of `6f3395fd`, with no guide and no link-time optimisation. Rivals ran in turn with it, three times each. Files were in memory unless a row says otherwise.

| Goal | Selvedge | Rival | |
|---|---|---|---|
| Hot reads cost twice nginx's CPU: 50,000 files of 1 kB, over `/d/` and S3 | 94 and 98 µs | 20 µs | **Missed,** 4.8 and 5.0 times |
| The same, 2,500 files of 20 kB | 124 and 119 µs | 26 µs | **Missed,** 4.8 and 4.6 times |
| The same, ranges of 4 KiB | 106 and 104 µs | 18 µs | **Missed,** 5.9 and 5.8 times |
| Peers' work follows the change: one change in 100,000 files, in `/usr/include`, and in 1 GB | 0.09, 0.05 and 0.10 CPU seconds, where the first version took 1.6, 2.0 and 12.8 | rsync's servers: 0.99, 0.13 and 6.2 | Met |
| Python fetches 10,000 small files in twice rsync's time | 0.52, 0.62, 0.77 s | 0.45, 0.49, 0.58 s | Met, 1.3 times |
| The same onto a busy ext4 | 1.4, 2.0, 4.3 s | 0.81, 0.87, 1.0 s | **Missed,** 2.3 times, with 0.84 CPU seconds. The rest is waiting, which was not traced |
| The same for the 7,900 files of `/usr/include`, onto ext4, two runs | 1.5, 2.1 s | 1.0, 1.2 s | Met, 1.6 times |
| The command beats rsync: 100,000 files | 1.2, 1.6, 1.7 s | 3.6, 4.7, 5.0 s | Met |
| The same for eight bytes in 1 GB. 2 GB did not fit, and rsync has two runs | 2.3, 2.4, 2.4 s | 2.6, 3.0 s | Met, within the noise, at 1.8 times its CPU |
| One `call` takes 20 ms | 29, 34, 36 ms, and 23 at best | `--version`: 8.6 ms | **Missed** here. It took [13 ms](one-command.md) on a quieter EPYC |

An earlier run of `6f3395fd` gave 3.8 to 4.4 times nginx's cost. Our own figures were the same within a tenth, and nginx's were higher.
`/usr/include` has two runs, since removing its copies took minutes.

## Where a hot read's time goes

| Part | Share |
|---|---|
| The questions to the catalog, on two peers' own threads | 27 to 40% |
| The kernel, on the reading threads | 22% |
| hyper, `http` and tokio | 13% |
| Finding the file in decoded pages, and hashing it | 15% |
| Routes, budgets and metrics | 10% |
| Copies, allocation and the rest | 13% |

No function of ours has over 1.3%. Twice nginx needs both the first row gone and about half of the rest. The first row is the price of acting on `--private` and retirements at once, with no clock. On loopback a question serves 11 readers and costs 400 µs. A catalog that is over 2 ms away is asked at most 500 times a second, whatever the load.

Half of a `call` is the kernel's, mostly in clearing and mapping pages, and over a fifth is the view's 65,536 rows. Without huge pages it took 0 to 2 ms less.

## What was tried for hot reads

Files of 1 kB and 32 connections, in µs of all peers for a read. In the second column all contenders were loaded at the same moment, which starves their clients too.

| Change | In turn | At once | Kept |
|---|---|---|---|
| The catalog is compiled in its own crate. In the program's, its encoders called unoptimised copies of `split_at` and the like | Its owner's part: 19 to 17, 15 to 12, 46 to 44 | 49 to 50, and 82 to 70 | Yes. It can gain nothing in the installed build, which optimises all |
| An answer wakes each reading thread once, not once for each reader | 108 to 108 | 190 to 214 | No |
| The largest futures are boxed, since a read copied 14 kB of them at its start | 240 to 268 | 298 to 289 | No |
| The next question waits until the last one's readers have taken their answers | 195 to 213 | 199 to 224 | No |
| It waits up to 2 ms for as many readers as the last had | 108 to 108, 268 to 273, 195 to 196 | 214 to 131, 289 to 158, 199 to 136 | No: `88cd2c9a`, removed by `20fcf28d` |
| The same, for three quarters as many | 108 to 118, 268 to 253 | 289 to 215 | No |

The second and third rows were measured together with the first.
Waiting for a crowd raised the readers of a question from 11 to 30, but a rarer question meets colder caches, and cost 900 µs. With cores to spare it served up to 26% fewer reads, and with four connections it cost a fifth more. It won only where the client was starved as well.

**Not measured.** The guide of the installed build had counts for no function of datasets. Its training now reads one, which should gain what it does [elsewhere](../decisions/tools/guided-build.md), about a sixth, once the counts are made again.
A cache of whole answers could spare a fifth, but only for files that are read again soon.

## Gaps outside the goals

A fetch or a publication with one change among 100,000 files takes twice rsync's time, since it reads every file where rsync trusts their times. The first publication of 1 GB takes 3.4 times rsync's.
