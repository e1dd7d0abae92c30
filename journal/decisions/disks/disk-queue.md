# Background work gets a disk's spare time

Repair put up to 512 reads ahead of requests, so on a spinning disk a refill starved them. Its limits were rates: 64 MiB/s, or 16 beside requests. A disk that seeks for each 55 KB carries 6.5 MB/s, so no rate suits both that and a fast disk.

## One queue

A request goes to the disk at once. Repair's reads and writes, scrubbing, compaction, and the finalising and removal of segments wait in `store/src/queue.rs`, and go in turns.

- A disk can't drop what it has begun, so a request may wait for one turn. Within 5 s of a request, a turn is sized to take 1.25 times what a small operation takes on the idle disk, from the speed of the last turn. Otherwise it may take 100 ms, which the first request after a lull pays.
- Beside requests, a turn is followed by a rest as long, and the next waits for an idle disk. After eight turns' time it goes anyway, since durability must not depend on the load.
- The role journal's writes count as requests, for 100 ms. The site's cache and the journal of views are not seen, and the index's own reads and writes go at once.

## The order of the source's disk

In order of name, each body is a seek. A holder that wants 256 bodies or more, from at most six sources, asks each for its segments' lists, newest first, and gives each a run of what it still wants. Lists only order the asking. The pass in order of name, now over 16 slots in turn, fetches the rest.

Three live peers with `--spinning-disk` and 65,536 slots refill at only 16 MB/s. The first guess was that most names came after the lists, so learning a name now lets the listing begin again. The live figure did not change, and its cause is not known.

## Figures

All are modelled, with 64 slots, 55 KB chunks and a disk of 8 ms a seek and 150 MB/s. Each is one seed.

| A wiped peer refills, in the simulator: reads' p99, ms | Before the fault | Rates | The queue |
|---|---|---|---|
| Three peers, 60 reads a second | 14 to 16 | 775 | 23 |
| Nine peers, 180 a second | 18 to 21 | 114 | 21 |
| Three peers with fast disks, 1,000 a second | 0.50 | 0.75 | 0.70 |

| The holders alone (`chunks/tests/repair/spinning.rs`) | |
|---|---|
| A refill with nothing else to do | 117 MB/s |
| Beside 60 reads a second at one of two sources, in order of name | 8 MB/s |
| The same in the disks' order | 82 MB/s |
| From one source that reads keep 84% busy | Under 1 MB/s |
| The p99 of 30 reads a second: quiet, beside compaction, beside a scrub | 23, 27 and 33 ms |

## Still open

A seek in the index costs what the order saves, so only names that are in memory are taken from a list. That is about 260,000. A larger refill, one from many sources, and the slots that roles wait for still take a seek for each body at each source.

The new schedules also showed that a torn body could be served while it awaited salvage, for its reader to reject. It is now checked first.
