# Faster refills

## Beside reads, on a spinning disk

A refill got [11 MB/s](a-real-disk.md#the-figures) from disks that served 30 reads a second. Each turn allowed for a seek that it seldom needed, moved 300 KB, and was followed by an equal rest.
Turns now take 1.75 seeks' time, and an idle disk rests for at most 1 ms. This is the change of `0d25851f`, which measured 58 MB/s live, with the reads' p99 rising from 23 to 42 ms. In the holders' model, `reads_go_before_a_refill` now asks for 70, 35 and 100 MB/s, where it asked for 4.

The index's filters come from that commit too. A lookup tests all of them with no branch in between, so that their cache misses overlap. Their gain was not timed alone.

## Small chunks

20,000 chunks of 5 kB refill at 47 MB/s, and rsync copies their segments at 340. Hashing, deciphering and two copies would take about 8 µs a chunk. A wiped peer of three, with 65,536 slots, took 2.2 to 2.4 s:

| Step | Seconds | Why |
|---|---|---|
| Starting, and comparing the slots | 1.05 | 16 µs a slot, however empty. With 64 slots it takes 0.2 |
| The bodies | 1.2 | The receiver's one thread, at 35 µs a chunk |

Of those 35 µs, 6 went on looking through every part under way whenever one more was asked for. Background flows no longer do. Foreground flows turned out to rely on it: without it, a file crossed a site's line 1.55 times, and a dataset's fetch was refused.
Another 5% counted the wanted names after each slot that was learned, which now happens once a batch.

**The gap is still open.** What remains is flat: 5 µs in six lookups of the name, 3 in hashing, and the rest in a search, a download, a part and a frame for each chunk. Closing it takes one request and one frame for a whole run of a segment.
