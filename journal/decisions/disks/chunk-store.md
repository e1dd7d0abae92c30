# How a peer stores chunks

## The problem

80 TB in three copies on 4,000 peers is 60 GB and about a million chunks a peer. Such a peer must
serve within 2 s of `kill -9` and spend at most 48 bytes a chunk on its index, while an empty one must
cost almost nothing. Recovery has to run in the simulator, so it may use only the disk port: append,
read, sync and remove.

All figures are from `cargo run --release -p selvedge-chunks --example measure`, which drives the real
state machine on real files, with no network. The machine was a 32-core Xeon VM with ext4 on a virtual
disk, **shared with builds and simulations** (load average 10 to 150, and in the thousands during the runs at ten million). Counts of bytes are exact. Times
are single runs unless a range is given, so trust the large ratios only.

## Own segments, or an embedded engine

Commit `38b2c9f` has all three behind one driver: the segments, redb 5 (a copy-on-write B-tree) and
fjall 3 (an LSM tree, with values kept apart from keys). Both engines had a 16 MB cache and otherwise
their defaults. They ran on plain files, not behind the port, which is their best case: redb needs
writes in place and reads that block, and fjall has threads of its own. Every group commit was synced,
each fill ended with `abort`, and reads were random, from a warm page cache.
The segments still had their first index layout, described below, and all three used the system's allocator.

| Chunks × size, group | Store | CPU a put, µs | Bytes written a byte | On disk, MB | Peak memory, MB | Reopen, s | CPU a read, µs |
|---|---|---|---|---|---|---|---|
| 10,000 × 4 KiB, 1 | segments | 176 | 2.02 | 40 | 6 | 0.02 | 4.0 |
| | redb | 307 | 9.62 | 79 | 22 | 0.19 | 8.0 |
| | fjall | **153** | 2.02 | 41 | 48 | 0.13 | **1.2** |
| 250,000 × 4 KiB, 16 | segments | 20 | 1.08 | 995 | 18 | 0.08 | 4.1 |
| | redb | 97 | 4.20 | 1,973 | 24 | 4.76 | 13.5 |
| | fjall | 31 | 2.10 | 1,073 | 149 | 0.13 | 29.8 |
| 16,000 × 64 KiB, 16 | segments | 61 | 1.01 | 1,002 | 7 | 0.02 | 18.5 |
| | redb | 361 | 2.10 | 2,002 | 24 | 1.72 | 54.3 |
| | fjall | 214 | 1.98 | 1,006 | 142 | 0.05 | 31.5 |
| 1,000 × 1 MiB, 4 | segments | 2,177 | 1.00 | 1,001 | 10 | 0.02 | 164 |
| | redb | 6,062 | 2.03 | 2,001 | 27 | 1.11 | 608 |
| | fjall | 4,425 | 1.96 | 1,060 | 155 | 0.26 | 991 |
| 1,000,000 × 256 B, 256 | segments | 6.7 | 1.35 | 315 | 54 | 0.41 | 3.9 |
| | redb | 43 | 32.06 | 406 | **23** | 1.10 | 8.0 |
| | fjall | 8.6 | 2.48 | 366 | 176 | **0.31** | 43.3 |

Bold marks where an engine won. fjall also took more puts a second in the first and last cases (1,947
against 1,783, and 107,750 against 78,271); in the first, all its data was still in memory. It is a fair
rival, but it writes every body twice and held about 140 MB while writing, against a budget of 15. redb
doubles the space of bodies whose size is a power of two, and after a crash its reopening grew with the
bytes stored: 4.8 s for one gigabyte. (Its quick-repair option, which makes commits dearer, was not tried.)
The comparison is not quite even on reads, since the segments leave the check of a body to its reader.
The segments stay, and they are also the only choice whose recovery the simulator can tear.

**The group matters more than the engine.** A synced append cost about 170 µs of CPU here, whoever made
it. Three copies of a 4 KiB chunk cost 530 µs one at a time and 59 µs in groups of 16. The store keeps one
append in flight and gathers the rest behind it; it never waits on purpose, so a lightly loaded peer pays
the full price for each put.

## The index

A name is 32 bytes and a place 10, which leaves 6 for everything else. A hash table's spare room alone
is more than that. A list for each slot would cost 24 bytes for each of up to 65,536 slots, plus its slack.
Slots are ranges of names, so one sorted list does it all, and it also gives the range digests that
[levelling](../placement/levelling-chunks.md) needs.

The first version grew each page by 8 entries at a time, and sorted one big list at a start. It looked
fine, but only because the benchmark used the system's allocator while peers use mimalloc:

| A million chunks, resident MB of the process | Filled | Peak at a start |
|---|---|---|
| Growing pages, system allocator | 49 | 50 |
| Growing pages, mimalloc with huge pages | 71 | 106 |
| Fixed pages, mimalloc with huge pages | 62 | 62 |
| Fixed pages, mimalloc without huge pages, as `up` and `host` start peers | 49 to 52 | 51 |

Now every page is 8 KiB. A full one shares its entries among 24 neighbours, so pages stay over 90% full
where a plain B-tree's average 69%. A start merges sorted runs that are themselves kept in such pages, and
the index reuses each page as the merge empties it.

| Stored, then aborted | Serves after | With a cold page cache | Resident bytes a chunk | CPU a read |
|---|---|---|---|---|
| 1,000,000 × 4 KiB (4.0 GB) | 0.31, 0.33 and 0.98 s | 0.68 s | 47.5 | 4.4 to 5.2 µs |
| 10,000,000 × 256 B (3.1 GB) | 4.3 to 5.2 s | stopped at 6 s; 9.8 s in a second run with 16 B bodies | 45.0 | 5.1 to 5.8 µs |

These are the store's times, without a peer's admission. 60 GB was not stored. A start reads 38 bytes of
index file a chunk and scans at most a segment or two, so larger bodies should add only files to open: about
950 where the million had 62, and the ten million had 611.

## Crashes

- **Only the last block can be torn,** because one append is in flight and no file is written again after a
  failure or a restart. A bad block before a good one is therefore damage, and is reported. Calling every
  bad tail damage was the other choice: a full power cut would then leave all three holders blank.
- **The last block is written again, not synced.** After a failed sync Linux keeps the bytes readable and
  marks them clean, so the next process could sync them "successfully". The model disk does the same.
- **Deletions are not recorded.** A name has one possible body, so a chunk that comes back is harmless,
  and there is no tombstone that could overtake a later put.
- **A failed read is not rot.** The body may be the only copy, so its place is kept and tried again.

The seeded crash tests found two false alarms, each of which would have blanked a healthy holder. Both
were a torn index file with no segment beside it: once because the segment was removed first, and once
(seed 293) because the segment had never been synced. Reading the peer's side found a third fault:
sealing a damaged segment erased the evidence before the peer had recorded it.

A later reading by a non-author found three more, each shown by a test before it was fixed. No sweep could have:
the simulator's reads never fail, and the first needs rot between two particular restarts.

- Sealing also erased a torn end, which after an orderly stop is the only sign of rot in the last list. If that
  process ended before it was admitted, the next one spent the stop token and was trusted without those names.
  The evidence is now kept until admission.
- A journal that could not read a file used its batch numbers again. A later start that could read it took the
  newer batches for repeats, and dropped durable records without a word. Numbers now jump past an unread file.
- One failed read of a journal file blanked the peer. It is now tried three times, as a segment's is.

The same kind of reading of the real file layer, which the simulator never runs, found two more.

- Every error of a read reached the core as a fault of the file, even a lack of handles or of permission. At a
  start that blanks the peer, whose checkpoint then removes the intact journal, and unlike rot, a wrong owner
  or a crowd of connections can meet all holders at once. Reads now wait for a handle, and a listing fails, which
  ends the process, if a file may not be read. More tries would only have moved the limit.
- The folder's lock ended with the event loop, though a disk thread might still be in a stalled write. A batch
  that landed under the next process would share a number with that one's first, and replay skips the second
  of two. Each change now holds the lock until it has ended.

The sweep had missed these because its reads never failed. With `flaky_reads`, where each place of a file fails at
most once, 22 of the first 542 seeds failed. A scan counted its three tries over a whole segment, so scattered
errors blanked the peer, and one failed read of a body gave it up as rotten. With the tries counted for each read,
and given to bodies too, 2,500 such seeds passed. Reads that keep failing are still tested only in the store.

Two bugs first planted here (hiding damage, and taking a silent holder for one with no body) were
not caught by sweeps of 389 seeds. A sweep damages one disk, and both need a second loss to matter. Ordinary
tests check those two behaviours, and the planted ones are now an ignored failed sync and a trusted page cache.

## Known limits

- Deleting both files of a segment is not noticed. Only the doubt that follows a crash covers it.
- After a crash a journal can't open on a full disk, since it must write its last block again. Segments can.
- Compaction and the scrubber go in order of name, not of place, which would be slow on a spinning disk.
