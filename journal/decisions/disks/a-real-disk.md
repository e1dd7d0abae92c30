# Refills, upkeep and rebuilds on a real disk

[The stored index](index-on-disk.md) and [the disk's queue](disk-queue.md) left a slow refill, upkeep that ignored requests, and a rebuild of hours. The modelled disk takes 8 ms a seek and moves 150 MB/s, so one seek costs as much as 22 bodies of 55 KB.

## Refills

The roofline is 141 MB/s for batches of 16 MiB, and about 133 with each segment's marker and index file. Each row adds to those above it, and is one live run.

| Cause | Mend | MB/s |
|---|---|---|
| At first | | 19 |
| A source read each body by itself, and its threads lost the order. The slots were a wrong guess: 49 of them gave 26 | Reads that wait together are joined, and the window grows threefold while sources are prompt | 49 to 65 |
| Each slot that filled cost a sync, which counted as a request and shortened the turns | They are reported together, every 2 s | 100 |
| The model added the real operation's time to its own | It counts from the start of the operation. This corrects the measure, and the old program has no such correction | 115 |

A stored index took a seek for each name at both ends. Now a list says where each body lies. The source reads it there, checks its hash, and looks it up only if that fails. The receiver looks up a sixty-fourth of its names in one pass over the runs, and keeps those that it wants. In the holders' model, 60,000 names take at most 1,300 seeks on each disk. Segments are not compacted for dead records while 4,096 bodies are wanted, since that too is a seek for each name.

That model has 64 slots. The first live run with stored indexes and 65,536 slots ran at 3 MB/s, because the source read its index once for each slot. A small range is now read with its neighbours.

Slots that roles wait for go in order of name until the sources are seen to be bound by seeks. That switch has no test or figure.

## Upkeep

Runs, merges, manifests, missing markers and every lookup that no request waits for now take turns. The queue cuts an operation that is too large for one. Lookups that other holders wait for get half of a busy disk. Merges go at once when a shard has 32 pieces, since writes are refused at 48. Some of what was blamed on the index was the making of 82,000 markers, which the benchmark's folder lacks.

A request to a stored index takes two seeks, so there a turn may take 2.25. With 1.25, a scrub of 13.2 MB/s would take half of the disk's time (worked out).

## Rebuilds

The first pass leaves what does not fit in memory in a scratch file, grouped by the first byte of the names. With no room for it, or after any fault, each pass reads the lists as before.

## The figures

All are from optimised development builds on four cores, with folders in memory, while the machine's load was 100 to 265 on 32 cores. Rows with **(E)** are worked out. `bench/large_store.py` ran under 1 GiB, with tiny chunks, alternating one and 100 million. Its phases were changed to 4.5 s of reads, 0.45 s of 55 KB writes and 15 s of tiny ones, or 4.5 s of each on the spinning disk. `bench/refill.py` had 55 KB chunks unless noted, and its rates leave out the learning of names.

| Measure | Goal | Result | Met |
|---|---|---|---|
| Bytes a chunk | 8 | 3.3 to 3.7, and 4.8 at the peak | Yes |
| A start after `kill -9`, s | 10 | 3.5; 3.1; 4.5 | Yes |
| The same, spinning | 60 | 25; 38. The model does not charge for listing | Yes |
| The same after a loss of power | 60 | Not run. A cold listing of 250,000 files adds about 20 (E) | Unknown |
| Longest wait of `/healthz` under load, ms | 100 | 41; 43; 50 | Yes |
| The same in a start | 100 | 36; 59; 293, and spinning 170; 63. In a rebuild, 504 before its steps were shortened. One profile of a start had no stretch of work over 32 | **No** |
| Reads against one million | 80% | 76; 75; 59%, with two seeks. Spinning: 53 a second against 50 | **Spinning only** |
| Writes of 55 KB | 80% | 73; 55; 91%. Spinning: 86; 83% | **Spinning only** |
| Tiny writes | 80% | 47; 63; 62%. Spinning: 76; 63% | **No** |
| A refill, spinning, MB/s | 105 | 111; 99; 103, alternated with 34; 38; 37 before, and beside another refill. Alone, 115 | About |
| From one source | 105 | 92, and 28 before | **No** |
| With stored indexes: 400,000 chunks of 16 KiB | 105 | 86 over the first 25 s of one run, after 12 s for the names | **No** |
| With 100 million | 105 | About 100 at best (E) | Unknown |
| On a fast disk | 70% | 448, in one run with all three peers on the four cores | Unknown |
| Reads' p99 beside a refill, ms, at 30 and 60 a second | Twice | 21 to 33; 28 to 55. None refused. The refill then gets 11 and 9 MB/s | Yes |
| Beside compaction; a scrub; a merge, in the holders' model | Twice | 23 to 27; 61 to 62; 45 to 57 | Yes, not live |
| The disk's time for a weekly scrub of 8 TB, at 0, 10 and 25 reads a second | 17% | 9; 11; 13%, from a minute at that pace in the holders' model | Yes (E) |
| Making a lost index | | 120 s, from 218. Spinning: about 15 minutes, from three hours (E) | |

## Still open

A tiny write at 100 million takes 24 µs against 10. A profile has the filters and the trees first. A read opens its segment. Compaction still looks each name up.

## Checks

**A name that turns unknown while in use** would end the peer. We found no fault that does it: the names in use go into the table before a shard is given up. `runs_that_go_bad_at_any_step…` rots, fails or deletes the runs at each of 120 steps, and panics without that rule.

**The scrubber skipped a batch** whose list and index file were both bad, since a bad last list looks like a torn write. Its rot was never repaired. A scan now counts only if it reaches what was synced.
