# Compacting a role in parts

A checkpoint copied each role in one go. A role of 995 MiB stalled all others for 3 s on its three holders at once, and memory peaked at 3.8 GB.

A snapshot on another thread needs a persistent tree, which every turn would pay for. Copying a role between peers already had the answer:
each page brings the keys so far up to date, and adds the next ones. A checkpoint now writes those pages, between other records.

Three live peers on one disk and a busy machine, with 12 million rows, 50 MB/s of rewrites to another role and twelve small roles. One run each:

| | Small roles' p99 while it runs | Their longest wait | Peak memory |
|---|---|---|---|
| Before | | 3 s | 3.8 GB |
| Parts of 512 KiB of keys and values | 490 ms | 7.6 s | 2.5 GB |
| Parts of 512 KiB of memory, small values copied, files removed one at a time | 55 ms | 88 ms | 2.1 GB |

In the last run's 20 s before the checkpoint, the p99 was 18 to 38 ms and the longest wait 68 ms.

The first version failed in three ways that I had not foreseen. A part held 23,000 tiny rows. Sharing each value gave it a reference count, which added 400 MB.
And the 400 old files were removed in one batch on the journal's thread, so all three peers reported stalled disks.
