# The simulator

Every time here was measured on 32 cores that other work kept at a load average of 75 to several hundred. CPU times can be compared, roughly. Wall times are upper bounds.

## One queue, or one for each site

`lanternway.toml` is 9 million requests and 40 million messages. The aim was to run it no slower than real time, and to deliver 680,000 messages a wall second. That leaves 1.5 µs a message, with the real protocols in it, so one thread was never likely to do.

Each site is therefore a shard with its own queue and random stream. Time advances in windows of the smallest latency between sites, at most 5 ms. Faults, checkers and the sorting of mail run between windows, on one thread. One thread and many are the same code, so nothing had to leave the product.

| Run | Threads | Wall | CPU | CPU a message |
|---|---|---|---|---|
| `lanternway-small.toml` | 1 | 89.6 s | 26.0 s | 9.8 µs |
| `lanternway-small.toml` | 8 | 62.9 s | 29.0 s | 11.0 µs |
| `lanternway.toml`, first run (103 s simulated, 8.3 GB) | 32 | 266 s | 745 s | 18.2 µs |
| `lanternway.toml`, later (80 s simulated, 4.9 GB) | 16 | 164 s | 612 s | 15.5 µs |

The two small runs gave the same trace hash. Threads cost about a tenth more CPU. One thread would need at least 6 minutes for the full run at the small run's cost a message, so threads stay.

**Both targets are missed so far:** the best run took twice its simulated time, at 240,000 messages a wall second. It got 3.7 cores on average. Every window waits for its slowest thread, which on a crowded machine is one that has been descheduled, so a quiet machine should do much better. That has not been measured. The largest site has 7.5% of the peers, which caps the gain from threads near 13, or about 47 s for this run, before the work between windows.

A profile of the small run is flat. The top entry was 4.3%, the search for a read's buffers in a simulated file, which was done twice for each read and is now done once. Next came the table of links at 4.2% and `View::slot` at 3.6%. All three are look-ups in large tables, which suggests cache misses. Splitting the largest site, and keeping each site on one thread, are the next things to try.

A sweep uses one seed for each core instead. 10,000 seeds took 438 s of CPU, 44 ms a seed and 4.7 µs a message, and 49 s on 16 threads.

## A trace that stays small

At 20 bytes a step, the steps of the full run would come to about a gigabyte. But a run is a function of its build, scenario and seed, so the file needs only those, and enough to tell whether a replay is faithful. Every step goes into a running digest, which is written ten times a simulated second. The full run's trace is 0.7 MB.

The price is that `selvedge trace` takes as long as the run did. A role that reads the wall clock also differs on every replay, so a digest could never be narrowed to a step afterwards. The determinism check therefore has both processes produce a line for every step, and compares them as they come.

## Aiming faults from a shard

Faults are decided between windows, up to 5 ms after a peer reaches a mark. A sync takes 1 ms, so the moment would be gone. The peer and its disk stand still until the window ends instead. That is only a short pause, which the core must bear anyway.

## Histories alone catch little

The first sweep checked replicas only by what clients saw. Planted bugs showed how much that missed, since a replica's wrong vouch seldom meets the second fault that would make it a wrong answer.

| Planted bug | Seeds at first | What was added | Seeds then |
|---|---|---|---|
| `ack-before-journal-sync` | 602 | A replica's vouch is compared with its disk | 1 |
| `witness-hides-seal` | over 1,000 | Seals told to readers are compared with those told to owners | 1 |
| `move-ready-before-copy` | over 1,000 | The next holders' disks are read when a move ends | 9 |
| `trust-restarted-disk` | 972 | A set piece: one holder lags, one goes away, one is rolled back | 6 |
| `level-from-any-one` | 972 | The same | 217 |

`watch-proof-from-arrival` went from 565 to over 1,000. Its one catch had been a liveness failure, probably by luck. Five of 32 bugs are still missed, and why has not been worked out.

## What it found

[simulator-bugs.md](simulator-bugs.md) has each bug, with its cause and fix.

## Wrong guesses

Many early failures were the checkers' own: about 150 of the first 5,000 seeds failed, and 15 did once the checkers and the first bugs were mended.

- The simulated operator acted only until the declared roles had owners. Slots without a role wait for an order too.
- A joiner that stays out is not stuck. Two of three peers up may not admit a fourth.
- A slot need not equal its target. With two peers left it keeps its third holder, who may return.
- Two holders of four are no quorum during a move. A fence check that counted heads raised a false alarm.
- Bytes on a disk do not make its peer a source. They may linger from a dropped copy.
- A slow disk kept an operation for 40 s after its fault had ended.
- For a while the founding stage ended before any peer was up, because a flag's default excused everything. Faults then struck a fabric that had not been founded, and it rightly waited.
