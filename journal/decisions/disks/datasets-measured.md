# Datasets, measured

These are single runs of `bench/datasets.py` with development builds. Three peers and the client shared four cores, and a disk that others kept busy. The same case varied threefold, so only large differences count.

| Aim | Result |
|---|---|
| A million files | In one folder: published in 8.9 and 14.2 s with 124 MB, and fetched in 96 s. That fetch's memory was not measured |
| A file of 20 GB | Sparse, with 500 MB of data: published in 50 s with 80 MB, and read over HTTP in 13 s |
| 100,000 versions of 20,000 datasets | From Python: published in 111 s, read in 95 s, and listed in 0.4 s |
| A small change stores under 1 MB | 132 and 165 kB for a few bytes inserted, and 81 bytes for a folder of 100,000 files renamed |
| Its requests follow the change | **Missed, by choice:** [each chunk is asked about](datasets-ask-the-holders.md). With the reading of the files, that took 1.2 to 3.5 s for 1 GB, and 2.9 to 4.4 s for 100,000 files |
| Small files twice as fast as rclone with SeaweedFS | 30,000 files: published in 1.4 s against 39.7, and fetched in 1.3 s against 12.0. Alone, 100,000 took 3.3 to 7.0 s and 5.0 to 6.2 s |
| Large files, the same | 1 GB, as 10 would not fit the disk: published in 2.5 s against 12.9. **Missed for fetching:** 0.95 s against 1.24 |
| 1,000 names of a million in 50 ms | 5 ms over HTTP and 10 ms over S3, and at most 11 |
| A site with 500 readers fetches about once | 32 MiB crossed its line for a file of 19 MiB, of which it held about half. No reader got mixed bytes |

Python publishes 30,000 small files in 1.7 s, but fetches them in 32 s, with a request for each.

## What was mended

**A crowd passed the cache by.** The 500 readers first brought 7.0 GiB across the line. Only 19,000 of about 70,000 reads asked the site's cache, since callers avoid a busy peer.
A gateway's readers now share their reads, and each reader in a crowd holds two pieces, not 24. The two were not measured apart. Readers of a file over about 50 MB can drift out of what is shared, which was not tried.

**A fetch over an older copy took 506 to 883 MB.** The first guess was too many threads: with 16 it still took 528 MB. The allocator kept memory for each thread that had made a piece's buffer.
With the buffers made by the caller, it takes 88 to 166 MB. The first limit on threads also hung a fetch, because reads that were ahead of their files held turns while nobody polled them.

## The size of pieces

1 GB of random files, and then a few bytes put before one:

| Piece, KiB | Client's user time to publish; to fetch, s | The change stores, kB | Client's memory, MB |
|---|---|---|---|
| 32 | 3.2; 1.00 | 43 | 120 |
| **128** | 1.7; 0.46 | 132 | 211 |
| 512 | 1.4; 0.45 | 758 | 409 |
| 1,024 | 1.5; 0.44 | 883 | 545 |

128 KiB stays. Smaller pieces double the work. Larger ones save little, and a piece may be three times its usual size, so a small change could store over 1 MB. Nothing here calls for packing pieces.

With files of up to 32 KiB inside their pages, not 4, the 100,000 small files took a quarter less of the client's time, but a fetch took 366 MB against 133, and every listing would read those files. So 4 KiB stays.
