# Fetching many files

## The problem

Python took 24 times rsync's time for 10,000 small files: a request and an `fsync` for each. The command took 2.6 times rsync's for 100,000, with 45 CPU seconds: three hops between threads and an `fsync` for each.

## Python

`?bundle=PATH` gives a stretch of all that is under a folder: a line of JSON, and then the bytes of its files of up to 256 KiB. It ends at 2,000 entries or 2 MiB, and names the next stretch. Each file is still checked against its hash.
A tar stream would need a parser in Python that takes longer than writing the file, and could not be asked for again from the middle. Pages go through the same retries as every other request.

## The command

One job writes up to 256 small files of a folder as drafts. Drafts wait until they take 12 MiB of memory, are 2 s old, or replace 8 MiB. Then one `syncfs` covers them all, and they get their names by [the same steps as before](../../bugs/datasets/fetch-destroyed-edits.md). So no name leads to unsynced bytes, and a crash leaves only drafts. A fetch that fails first names what is whole.

`syncfs` stands for each file's `fsync` only on ext4, XFS, Btrfs, F2FS and tmpfs, and only in folders on the root's own device. FUSE does not pass it on, so there and elsewhere each file is synced, by both clients.
