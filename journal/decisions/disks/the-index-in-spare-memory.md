# The index in spare memory

**The problem.** A read of a stored index seeks for a block, and then for the body. We had assumed that the page cache keeps the index, which is a thousandth of the data. By counting it can't: a machine's 67,000 blocks are each read once in 22 minutes, and bodies push 3 GB through its cache in 7.

**The design.** If a small operation takes the disk 3 ms, the store keeps copies of its runs in up to a third of the memory that the index leaves of its budget. That is 50 MB for a Lanternway peer. They are read in the disk's spare time, and dropped within a second of roles needing the room.

A copy only stands in for the disk's answer, and each block's checksum is tested as it is used. So no name becomes known or unknown when a copy comes or goes, and a bad copy leads to the same repair as a bad block. Treating copies as the runs that are not yet written would have spared a step, and tied them into that.

| Live, `bench/refill.py`: 330,000 chunks, modelled spinning disks, 44 reads a second on each | `8eb16274` | With copies |
|---|---|---|
| Reads' median; p99, ms | 106; 862 | 14; 35 |
| A refill of 8 kB chunks beside them, MB/s | 1.8 | 15.9 |
| Reads' median; p99 beside that | 99; 667 | 23; 225 |

Each is one run on a busy machine, and the second is a development build with [the other changes](../placement/long-outages.md) too.

**A wrong turn.** A run that had just been written left memory, and was read again. Meanwhile the queue took requests to seek twice, and lengthened its turns, so `reads_go_before_the_upkeep_of_the_index` failed at 35 ms against 16. It is now kept.

**The price:** 46 bytes a chunk of memory that was idle, on slow disks only. Rot in a run's file is found later, at the next start.
