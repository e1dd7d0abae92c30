# The index goes on the disk, in sorted runs

This is a decision and an interface. **It is not built yet.** Today's index has every name in memory, at 50 bytes each, so 1 GiB holds 14 million chunks ([large stores](large-stores.md)). The aim is 100 million, a start of 10 s (60 s on a spinning disk), and at most two seeks a read.

## The roofline

With 1 GiB, the index may take about 700 MB, which is 7 bytes a chunk. A spinning disk gives 125 seeks a second and 150 MB/s. At 55 KB a chunk there are 82,000 segments, whose index files have 3.8 GB: 11 minutes of seeks, so no start may read them.

| | Fingerprints in memory | Sorted runs behind filters |
|---|---|---|
| Memory a chunk, least | 2 bytes of fingerprint and 4 of place | 1.5 of filter and 0.1 of block keys |
| The same with today's segments | About 11: a body has no header, so its place is 18 bits of segment, 26 of offset and 23 of length, and it needs a label | 1.6 |
| Seeks to read a chunk | 1 | 2 |
| Seeks for an absent name | 0.0005 | 0.004 for each run |
| Seeks for "I have it", a pin or a takedown, which compare the full name | 1 or 2 | 1 |
| Listing a slot's names in order | Every index file | One range of each run |
| Read at a start, and its time on a spinning disk | 0.6 to 1.1 GB, 4 to 7 s | 160 MB, 1 s |
| Written for each new chunk | The table again, now and then | 46 bytes about eight times, which is 0.7% of 55 KB |

## The prototypes

`bench/index_prototypes.rs` at `9dd24b91` has both, with 100 million names. These are single runs on a busy machine, with the files in the page cache, so they show the processor's cost and count the reads.

| | Fingerprints, with 4 bytes of place | One sorted run |
|---|---|---|
| Bytes a name in memory | 6.13 | 1.59 |
| Lookup of a present name | 0.40 µs, 1.0005 reads | 2.5 µs, 2 reads |
| Lookup of an absent name | 0.51 µs, 0.0005 reads | 0.18 µs, 0.0042 reads |
| Loading | 0.58 s | 0.11 s |
| Writing the whole run, 4.6 GB | | 9.3 s |

Neither has inserts, removals or merges.

## The choice

Sorted runs. The first guess was the table, for its one seek. But it fits only with a place of 32 bits, which can't find a body in today's segments, and those must open as they are. And repair, handovers and takedowns need full names in order, so the table would need the runs beside it.

The price is the second seek: cold reads on a spinning disk fall from 125 to 62 a second. The memory that is left caches blocks, so a store of up to about 11 million chunks in 1 GiB keeps one seek. **At 100 million, uniform cold reads miss the aim of 80% of a small store's rate.** Fingerprints with exact places, for as many of the most read chunks as fit, can be added later with no change of format.

## The interface

`Segments` has five kinds of question, and only the first two need the disk.

| Question | Today | With runs |
|---|---|---|
| One name: `lookup`, `pins`, `size`, `covers`, `has_synced`, `owed`, `was_held` | Answers at once | `Known(answer)` or `Loading`. A filter's "no" is known at once. `load(names, ticket)` reads their blocks, and keeps them until the ticket's notice has been handled |
| Names in order: `pinned`, `names`, `names_after`, `wanted`, and `summary` of part of a slot | Iterates | The same, after `load_span(span, limit, ticket)` |
| `summary` of a slot, `occupied`, `next_unfilled`, `stats`, `use_by_pin` | Walks pages or labels | From counts for each slot and label, which the manifest has |
| A segment's live names | Its index file, then lookups | Its index file, less a bitmap of its dead records: one bit a name, and no lookup |
| `put`, `want`, `fill`, `ack`, `read` | Already end in notices | They load for themselves |

`Loading` must be a type that no caller can take for absent. A request that meets it is parked, as for a late view.

- New entries go to today's `Index`, as a table of at most a million names, and then to a run. Four runs of a size are merged, one range of names at a time, so a merge needs little room. Each range is a file of at most 64 MiB, and less where the reserve is smaller.
- An entry is today's 46 bytes, with a mark for a forgotten name. Each block has a checksum.
- A manifest lists the runs, the labels, each segment's counts and bitmap, and the extent up to which they cover the segments. A start loads it and the filters, and reads only the later segments.
- A manifest that names a missing or shorter segment is stale for that segment. A bad block makes its range `Loading` until it has been rebuilt from the index files. A folder of an earlier release has no manifest, so migration is that same rebuild, and a loss of power in it costs only time. Runs take 46 bytes a name beyond the reserve, so a full disk keeps its index in memory until it has that room.
- Dropping a pin becomes a filter in the next merge of each range.

Build it in this order, and land each step: (1) `Known` and `Loading` through all callers, over today's index, with the simulator drawing `Loading` at random; (2) counts for each slot and label, and the bitmaps; (3) runs and the manifest; (4) rebuilding a range.
