# A real disk, measured again

[The first figures](a-real-disk.md#the-figures) missed several goals.

## Causes

**A refill beside reads.** Each turn allowed for a seek that it seldom needed, moved 300 KB, and was followed by an equal rest. Turns now take 1.75 seeks' time, and an idle disk rests for at most 1 ms. One source that serves 20 reads a second can give about 100 MB/s, and gives 81 in the holders' model. At 60 it gives 43.

**Rates.** A profile had the filters' cache misses, the opening of files, and the comparison of the folder's listing. The misses now overlap, the runs stay open among the segments, and listings are compared by sorted hashes. The benchmark's folder also got the markers that it lacked. Together these took a tiny write from 27.6 to 22 µs. They were not timed apart, and no gain for reads was shown.

**The long turn in a start.** We guessed that each finished read took a step of the replay, and stopped that. The wait stayed. It is 61 rounds of 2 to 3 ms with no poll of the sockets: a wake-up during a round ends the loop's `yield_now`, and tokio then polls only every 61st time. In a unit test a socket waited for 62 rounds, and for at most 4 if the loop awaits a spawned yield after each 5 ms. That change is not in the project, and has not run in a peer. It may explain the waits in a copy of roles too, which were not traced.

**A cold start.** On a freshly mounted ext4 image in memory, with 82,000 segments and five million chunks, a start took 9.7 and 9.9 s. The device did 4,000 reads of 90 MB in all, and 246,000 empty writes, since each file is synced. The model of a spinning disk charges for neither the listing nor those syncs.

## The figures

Optimised development builds ran on four cores of a shared machine, with folders in memory. One and 100 million chunks alternated. Rows with **(E)** are worked out, and those with **(B)** were not run again.

| Measure | Goal | Result | Met |
|---|---|---|---|
| Bytes a chunk | 8 | 3.3 to 3.7; 5.2 at the peak, and 6.4 in a rebuild | Yes |
| A start after `kill -9`, s | 10 | 3.0 to 4.4 | Yes |
| The same, spinning | 60 | 36, in one run | Yes |
| After a loss of power | 10 | 9.8 with five million, so more with 100 | **No** (E) |
| The same, spinning | 60 | 36, up to 32 more for the cold reads, and the syncs | **No** (E) |
| Longest wait of `/healthz` under load, ms | 100 | 36; 39; 40 | Yes |
| In a start | 100 | 38 to 199; 210 in a rebuild beside a build | **No** |
| In a copy of roles | 100 | 112 to 169 on two peers, and 392 and 694 on the third | **No** |
| Reads against one million | 80% | 87; 61; 94%. Spinning: 102% | Two runs of three |
| Writes of 55 KB | 80% | 91; 82; 77%. Spinning: 84% | Two runs of three |
| Tiny writes | 80% | 64; 61; 53%. Spinning: 73% | **No** |
| A refill with nothing else to do, MB/s | 105 | 99 to 115; 92 from one source; 86 with stored indexes (B) | **Partly** |
| A refill beside 30 reads a second | | 58, and 52 beside a build. It was 11 | |
| Those reads' p99, ms | Twice | 22.9 to 42.1, and 22.2 to 45.4. None refused | About |
| Beside compaction; a scrub; a merge, in the holders' model | Twice | 23 to 31; 61 to 61; 45 to 49 | Yes, not live |
| The disk's time for a weekly scrub of 8 TB, in that model | 17% | 9 to 11% | Yes (E) |
| Copying 700,000 roles, s | 120 | 49; 42 | Yes |
| The first call to an idle role, ms | 10 | 0.9 at the median, and at most 5.4. After a restart, 1.4 and 7.6 | Yes |

## The index, checked

A mending's scratch file was deleted, rotted, cut short and failed, and the power was cut, at every third step, in a start and in a running store. The index came out the same, but that rot may have to be found again. Ranges that are read with their neighbours followed later writes.
