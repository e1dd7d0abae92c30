# Mirrors

**The problem.** A new user mirrored 340 MiB with rclone, `publish` and a timer. That took a whole copy on one disk, and the timer had no failover.
A role that did it took 80 lines and 40 s for 30 MiB, and failed at 60 MiB, since each byte passed through its journal.

The options that lost were reasoned about, and not built, but for the flat listing of S3.

## Where the bytes go

The role has only a schedule, a cursor and the hash of the tree so far. Its owner runs a *slice* as an outside effect: for five seconds it walks the origin's listing beside that tree,
streams what differs into chunks, and [lays](changing-some-files.md) the changes over the tree. The role stores the new hash and cursor. Another owner repeats only that slice.
A deposed owner's slice stores chunks that nothing names, and the commit is the role's own message, so the resource needs no fence.

A slice runs on a thread of its own. On the peer's loop, TLS and hashing would delay heartbeats.

## Where validators live

| Option | Verdict |
|---|---|
| In the role | Three holders keep 150 bytes a file in memory, and a role ends at 1 GiB |
| In a second tree | It needs a pin of its own, and must agree with a dataset that others may change |
| **In each file's time** | The seconds are `Last-Modified`, and the fraction is 30 bits of a hash of the tag. The dataset is its own index, also after the mirror is removed and added again |

A change goes unseen if size and second are equal and the tags' hashes collide, which is one in a billion. A file that the origin only touches makes a version.
nginx makes its tag from the size and the second. So a file that was changed within a second of the answer gets no fraction, and the next pass, 2 s later, fetches it again.

## A version is a tree that the origin had

Passes repeat until one changes nothing. That also catches a file that was overwritten while it was read, with no request of its own. An origin that never rests gets no version, so `--allow-drift` takes one pass and checks each file after its reading.
A file that comes and goes between two looks is missed. No client can see it.

An error never deletes, but a page with no links looks like an empty folder. Hence `--max-shrink`.

## S3's order is not trusted

The first version listed a prefix flat and in pages, as S3 promises keys in the order of their bytes. SeaweedFS gave `d/large` before `d.txt`, and the check of order stopped the run.
Without that check a late key would have read as a deletion. Now each folder is listed whole and sorted, as for HTTP, and the owner keeps the open folders between slices.
The price is a request for each folder, one after another, and a limit of a million names in one.

## The client

`object_store` has its own retries, which hide `Retry-After`, and lists HTTP only by WebDAV. So `reqwest` makes all requests, and `rusty-s3` only signs and parses. The rules on addresses, connections and pauses are then written once.
Names are checked in the resolver, whose answers are those that are dialled. No peer uses its host's own AWS keys, since a volunteer has not lent those to the admin.

## Figures

Single runs of a development build, against nginx on loopback, with all files in memory, on four cores of a very busy machine. The rival is `rclone sync` and then `dataset publish`.
A slice then held up to 16 MiB of paths and small files. That is now 8 MiB, since the first row was near the aim of 200 MB.

| Tree | Way | First | Unchanged | Each peer's most memory, beyond idle |
|---|---|---|---|---|
| 100,000 files, 300 MB | Mirror | 19.4 s | 5.9 s | 189, 56 and 61 MiB |
| | Rival | 31.3 s | 10.6 s | 56 to 62 MiB |
| | Mirror on five peers, with the owner killed and the origin changed after 6 s | 23.3 s | 5.5 s | 29 to 158 MiB |
| 20 files, 2 GB | Mirror | 12.3 s | 0.1 s | 269 to 345 MiB |
| | Rival | 15.9 s | 2.4 s | 246 to 297 MiB |
| | Mirror on five peers, the same | 20.7 s | 0.2 s | 57 to 262 MiB |

Both runs with a kill gave the origin's last tree.

## Where the memory went

The guess was that holders take 300 MiB to store 2 GB at that rate. A sample each half second showed otherwise: they took 40 MiB for all the writes, and 250 MiB more in the last three seconds, as their threads rose from 9 to 41.
That is the commit's audit, which has each holder read 128 bodies at once. The loop allocated buffers only for the first 64 queued reads, and past those each of 32 threads kept pages of its own for each size. Purging at once saved only a third.
Such reads now wait on the loop. Holders take 60 to 85 MiB, for `publish` too. The owner's rest is probably its window and the 64 MiB of third copies that a router lets linger.

The tree of small files had another cause. Its owner grew by 10 MiB each half second of the *second* pass, which read the tree's pages into the peer's memory of chunks. A pass now reads past the caches. So each pass reads all pages from their holders.

These are from a release build with the first change and without the second. The machine's load was 80 to 170, on four cores that the origin shared. Each mirror's tree was compared with the origin's, and was right.

| Tree and origin | Way | First, s | Unchanged, s | Most memory of any peer, MiB |
|---|---|---|---|---|
| 2 GB, nginx | Mirror | 11.1, 11.6, 10.5 | 0.2 | 160, 117, 188 (once 202, in a development build) |
| | Rival | 13.6, 14.5, 16.9 | 2.6 to 3.7 | 72 to 79 |
| | Owner killed, origin changed | 15.1 | 0.1 | 94 |
| 100,000 files, nginx | Mirror | 25.1, 21.9 | 6.5, 7.2 | 216, 217 |
| | Rival | 27.2, 23.5 | 11.5 | 51 |
| | Owner killed, origin changed | 32.0 | 8.0 | 213 |
| 2 GB, SeaweedFS | Mirror | 13.2 | 0.2 | 139 |
| | Rival | 27.9 | 4.8 | 75 |
| | Owner killed, origin changed | 30.3 | 0.2 | 100 |
| 100,000 files, SeaweedFS | Mirror | 76.6 | 6.4 | 213 |

With the second change, one run of 100,000 files against nginx took the owner 72 MiB and 28.2 s, in a development build, and its tree was not compared.
The large files met the rival and a kill at SeaweedFS later, under a higher load than their first run.

## Small files from SeaweedFS

`bench/mirror.py` had 100,000 files of 300 MB in 200 folders, five peers and a release build of 6f3395fd. SeaweedFS shared their four cores, on a machine whose load was over 120. These are single runs, and every byte was right.

| Way | Seconds | Each peer's most memory beyond idle, MB |
|---|---|---|
| rclone with eight transfers, then `publish` | 46.9 | 30 to 41 |
| Mirror | 53.2 | 21 to 54 |
| Mirror, with its owner killed and eleven paths changed after 15 s | 61.4 | 28 to 53 |

Memory is well within 200 MB. **The mirror is 13% slower, and 31% with the troubles,** which the rival is spared. The gap is about one more pass over the listing, which took 6.4 s above. The rival makes none, so it does not know that the origin stood still.
That was inferred, and not profiled. A pass lists one folder after another, and listing a few ahead might win most of it back. It was not built: each listing may hold a million names, so it needs a bound on their memory first.

## In the simulator

A simulated resource can't wait, so one user runs the real slices for the real role. The origin changes two files at a time, fails, and is caught in mid-write. Every version must be one of its trees.

Seed 482 of the first sweep found a mirror that stood still for an hour. Each fault noted when the origin may be asked again, by a wall clock that was then an hour fast and was later set right. The wait is now never longer than the pause that the origin asked for.
