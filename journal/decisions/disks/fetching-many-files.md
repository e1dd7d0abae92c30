# Fetching many files

## The problem

Python took 24 times rsync's time for 10,000 small files: a request and an `fsync` for each. The command took 2.6 times rsync's for 100,000, with 45 CPU seconds: three hops between threads and an `fsync` for each.

## Python

`?bundle=PATH` gives a stretch of all that is under a folder: a line of JSON, and then the bytes of its files of up to 256 KiB. It ends at 2,000 entries or 2 MiB, and names the next stretch. Each file is still checked against its hash.
A tar stream would need a parser in Python that takes longer than writing the file, and could not be asked for again from the middle. Pages go through the same retries as every other request.

## The command

One job writes up to 256 small files of a folder as drafts. Drafts wait until they take 12 MiB of memory, are 2 s old, or replace 8 MiB. Then one `syncfs` covers them all, and they get their names by [the same steps as before](../../bugs/datasets/fetch-destroyed-edits.md). So no name leads to unsynced bytes, and a crash leaves only drafts. A fetch that fails first names what is whole.

`syncfs` stands for each file's `fsync` only on ext4, XFS, Btrfs, F2FS and tmpfs, and only in folders on the root's own device. FUSE does not pass it on, so there and elsewhere each file is synced, by both clients.

## A small change in a large file

The old file was cut and hashed on one thread, and hashed again on one when it was judged. Each piece that it had took a hop between threads, and opened the file anew.
A file of over 32 MiB is now read in stretches of 16 MiB on four threads. Each is a subtree of the file's hash. Its cuts begin out of step, so the stretch before it is cut 1 MiB further, and a piece that both miss is fetched. Pieces are read 16 to a job.
Every check stays, so the CPU is the same: the bytes are still hashed four times.

## Figures

Releases, in turn, on four cores of a loaded machine. Small files went to ext4, and the large one to tmpfs. rsync syncs at its end.

| Case | Before | After | rsync |
|---|---|---|---|
| Python, 10,000 files, three runs | 19 s, on another day | 1.07, 1.10, 1.47 s | 0.96, 1.15, 1.25 s |
| The command, 100,000 files, two runs | 22.6 s and 45 CPU seconds, in another run | 4.0, 4.4 s, and about 8 | 10.4, 10.4 s |
| Eight bytes in 2 GB, one run | 4.5 s | 2.8 s | 4.0 s |

In another run rsync took 2.4 s for the change in 2 GB, so that lead is within the noise, and needs free cores.
The command's memory for 100,000 files rose from 195 to 269 MB, which includes the client's new cache of 64 MiB. A fetch with one change among those files still reads them all on one thread, in 2 s.
