# The index goes on the disk, in sorted runs

The index had every name in memory, at 50 bytes each, so 1 GiB held 14 million chunks ([large stores](large-stores.md)). The aim was 100 million, at 8 bytes each, with a start of 10 s (60 s on a spinning disk), no turn over 100 ms, two seeks a read, and 80% of a small store's rates. [The store's README](../../../crates/core/store/README.md#the-index) has the design.

## The roofline

With 1 GiB, the index may take about 700 MB, which is 7 bytes a chunk. A spinning disk gives 125 seeks a second and 150 MB/s. At 55 KB a chunk there are 82,000 segments, whose index files have 3.8 GB: 11 minutes of seeks, so no ordinary start may read them. The runs' guides have 215 MB in 1,030 files, which is 10 s. Two seeks allow 62 cold reads a second.

## Runs against fingerprints in memory

`crates/core/store/examples/fingerprints.rs` at `15d3bf98` puts the real store beside a table of fingerprints with exact places, on one folder of 100 million chunks. The table has inserts, but no removals and no file, and never ran in a peer. Each answer is checked against the full name. These are three alternated rounds, with the files in memory and opened for each read.

| | Fingerprints | Runs |
|---|---|---|
| Bytes a name in memory | 13.7 | 2.5 |
| A read by Zipf's law: reads; µs | 1.00; 4.8, 5.5, 5.3 | 1.56; 21, 14, 15 |
| An even read | 1.00; 8.5, 6.2, 6.2 | 2.00; 19, 27, 22 |
| An absent name | 0.0005; 1.0, 0.6, 0.6 | 0.0015; 1.0, 3.1, 1.1 |
| "I have it" | 1.00; 7.2, 7.1, 5.8 | 1.00; 10, 18, 14 |
| Listing 2,000 names in order, for repair | 82,218 reads; 9.2, 8.8, 9.0 s | 2 reads; 0.3 ms |
| Read at a start | 1.4 GB (worked out) | 230 MB |

The first guess was the table, for its one seek, and it is the faster. An earlier prototype (`9dd24b91`) had it at 6.1 bytes, but with a place of 32 bits, which can't find a body in segments that must open as they are. It does not fit, and repair would need the runs beside it.

## Figures

`bench/large_store.py` ran one peer under `RLIMIT_DATA` of 1 GiB, in the optimised development build, with its clients on the same four cores of a busy machine. The folders were in memory, and starts followed `kill -9`, not a loss of power. Chunks were tiny, 1,220 to a segment.

| | 1 to 5 million | 100 million |
|---|---|---|
| Memory after a start, MB | 26; 29 | 328; 347; 404 |
| From the start to serving, s | 0.2; 0.2 | 4.3; 4.4; 4.6 |
| Longest wait of `/healthz` in a start, ms | 82; 16 | 63; 108; 127, and up to 251 in other runs |
| The same under load, ms | 33; 37 | 56; 41; 72 |
| Even reads a second | 28,500; 27,500 | 17,300; 17,800; 15,500 |
| Writes of 55 KB a second | 7,700; 7,600 | 4,000; 6,800; 6,000 |
| Tiny writes a second | 60,300; 62,400 | 34,900; 35,900; 33,700 |
| With `--spinning-disk`, one run: start, s | 5.8 | 27 |
| The same: reads; writes of 55 KB a second | 62; 1,250 | 31; 420 |

**The rates miss the 80%, and a start can miss the 100 ms.** A read takes two reads at both sizes. At 100 million it also opens its segment, since few of 82,000 stay open, and writes pay for merges. On the spinning disk, the index's upkeep seems to have taken half the time, since it does not yield to requests; that is not confirmed. Over half of a start is the listing of 250,000 files, which the model of a spinning disk does not charge for.

Making the index from nothing took 218 s. It reads every list once for each six million names, which needs no temporary files. On a spinning disk that is three hours (worked out). An earlier release's folder had to fit in memory, so it takes at most three passes.

## What went wrong

| Guess | What showed otherwise | Rule now |
|---|---|---|
| A last batch that agrees with the index needs no copy | The index had it from the manifest alone, so the next rebuild lost its names | A manifest says how far each segment was synced |
| A mend in a start may trust a last batch that reads back | The start listed the same batch as unproven, and a pin was lost | Only the start judges those batches |
| Any manifest is good if its segments are there | A rebuild brought a forgotten name back, a write was acknowledged on it, and an older manifest forgot it again | Lineages, with a marker that goes first |
| Whoever asks again will find the name in the cache | Receipts were asked for less often than it was swept, so health stayed degraded | Those messages wait, as requests do |
| Replaying the open segment is harmless | Its names were in runs, at a seek each | A manifest counts the records that it has |
| A peer that aborted under its limit had sorted too much at once | It aborted with no rebuild, with 1,010 MB mapped and 560 resident. Each reading thread mapped 4 MiB for each size of buffer | The event loop allocates them, filters are paged and splits are paced. Together: 700 MB mapped |

The first three came from tests that lose the index a second time. Two of them showed in under one seed in 500.

## Still open

Compaction looks up each name of a segment, so a cold spinning disk copies about 7 MB/s at 55 KB a chunk (worked out). Dropping a pin reads the whole index. A review of the segments and a manifest still take time for each segment. Runs are not scrubbed, so rot in one is found when it is next read.
