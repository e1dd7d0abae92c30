# Spinning disks under the main job

**The question.** With 80 TB, nearly every chunk read reaches a disk, at a holder or in a site's cache. Can a volunteer's one spinning disk carry a machine's share?

**By counting, no.** A machine's 150 requests a second are 105 chunk reads, 31 syncs for role writes and 14 for chunk writes. That is 150 seeks, and a disk of 8 ms makes 125.

## Simulated

`scenarios/spinning-disks.toml` has twelve machines of four peers in six sites, with 1.6 GB of real bodies. The simulated disk has no page cache, so it behaves as if the data were far larger than memory. Each row is one run, on seed 1.

| Requests a second, for each machine | Disk | Failed | Chunk reads' p99, ms | The worst kind's p99, ms |
|---|---|---|---|---|
| 50 | Spinning | 0 | 106 | 152 |
| 100 | Spinning | 9% | | |
| 150 | Spinning | 42% | | |
| 50, while a lost site is replaced | Spinning | 0 | 220 | 163 before, and 327 after |
| 150, while a lost site is replaced | 0.1 ms and 400 MB/s | 0 | 91 | 140 before, and 125 after |

So the model gives out sooner than the count. Caches start cold in these runs, and what fills them was not counted. The fourth row just misses twice the calm p99. It made 167 views, which all four peers of a disk sync; that was not traced.

At the full rate, 2.4 GB crossed between sites for 72,000 requests, or 33 KB each. That is 40 Mbit/s a machine. Counting bodies alone, with half of the reads missing, gives 29.

## Against live peers

Three peers of `8bcc9870` held 330,000 chunks of 4 KiB each, enough for a stored index. Their 4 GB lay in a memory cgroup of 800 MB, of which 450 were page cache. They served 100 uniform reads a second.

| For each | Calls of the disk threads | Bytes from the device |
|---|---|---|
| Chunk read | 2.3 reads | 7 KB |
| Role write; chunk write | 5.4; 5.8 writes, on three peers | |

A read is a block of the index and a body. 7 KB is about the body's two pages, less the page cache's share, so the index stayed in memory. One seek a read, as the model has without a stored index, holds while a machine's page cache keeps its 220 MB of index. Otherwise it is two. Syncs and the device's own operations were not counted.

## What is not modelled

This was [mended later](../decisions/tools/terabytes-without-their-bytes.md).

The simulator does not hold 80 TB, and no outage of two hours was run. Stand-ins can't do it as they are. A stand-in takes 28 bytes of its segment, and the store and the cache count those. So no cache fills, a refill joins a whole segment's reads into one, and the modelled head finds thousands of chunks on one track.
Files would have to give a stand-in its full length, and holders would have to start with their segments made, since a peer's million chunks are too many to write through the protocol.
