# Reading threads kept their heaps

**Found by** a soak with publications, in which a peer's memory rose from 16 to 82 MB over 50 minutes and did not level off.

**Cause.** Nothing leaked. Under heaptrack the same load had 2.3 MB of live heap after 4 minutes and 2.8 MB after 12, with a peak of 7 MB, while the process had 42 and 55 MB.
An audit starts all 32 threads for reads, and those allocate buffers once their queue is long. The allocator keeps pages of each size for each thread until that ends. A thread ended after 10 s with no job, but idle threads are woken in turn, so a few reads a second kept all 32 for good.
With the load paused for 28 s they ended, and the peer went from 56 to 19 MB.

**The bound** was therefore what the allocator keeps for 32 threads: up to 4 MiB for each size from 8 to 512 KiB in each, approached as reads of new sizes came. The open files were the cache's and the links', which have limits of their own.

**Fix.** A thread ends at its first idle moment once it is 10 s old. That starts at most three threads a second.

Afterwards the same load gave 35 MB at minute 10, beside 41 before, and the threads came and went. That run was too short to show a level.

**The level** showed in a run of 80 minutes on `6f3395fd`, with 496,000 requests, 2,536 publications and 231 faults, and no wrong answer. These two peers never restarted:

| Minutes up to | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 77 |
|---|---|---|---|---|---|---|---|---|
| Median MB, first peer | 40 | 45 | 47 | 53 | 54 | 51 | 52 | 48 |
| The second | 42 | 45 | 46 | 50 | 56 | 56 | 56 | 49 |
| Most open files, first peer | 59 | 60 | 63 | 68 | 74 | 79 | 81 | 83 |

Memory was level from minute 40, and no reading passed 62 MB. The open files were the cache's, and stopped rising once its 16 MiB were full. Near minute 68 the role journals compacted, and the load then paused for 32 s. Memory fell to 45 MB, and was at 50 and 52 ten minutes later.
What the 8 MB between minutes 20 and 50 were is not traced, and growth of under 0.1 MB a minute would not have shown. The load read nothing over `/d/`, whose pages have a budget of their own.

**Wrong guesses.** The history of views, the catalogs' receipts and the journal's index all grow with publications. None was among the largest dozen allocations. A first rerun of the soak did grow without end, by 27 MB of chunks a minute, because it sent no stamps and so dropped no pin.

**Test.** `a_trickle_of_reads_keeps_no_thread_for_good`.
