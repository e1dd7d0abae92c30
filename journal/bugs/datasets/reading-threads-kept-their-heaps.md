# Reading threads kept their heaps

**Found by** a soak with publications, in which a peer's memory rose from 16 to 82 MB over 50 minutes and did not level off.

**Cause.** Nothing leaked. Under heaptrack the same load had 2.3 MB of live heap after 4 minutes and 2.8 MB after 12, with a peak of 7 MB, while the process had 42 and 55 MB.
An audit starts all 32 threads for reads, and those allocate buffers once their queue is long. The allocator keeps pages of each size for each thread until that ends. A thread ended after 10 s with no job, but idle threads are woken in turn, so a few reads a second kept all 32 for good.
With the load paused for 28 s they ended, and the peer went from 56 to 19 MB.

**The bound** was therefore what the allocator keeps for 32 threads: up to 4 MiB for each size from 8 to 512 KiB in each, approached as reads of new sizes came. The open files were the cache's and the links', which have limits of their own.

**Fix.** A thread ends at its first idle moment once it is 10 s old. That starts at most three threads a second.

Afterwards the same load gave 35 MB at minute 10, beside 41 before, and the threads came and went. That run was too short to show a level.

**Wrong guesses.** The history of views, the catalogs' receipts and the journal's index all grow with publications. None was among the largest dozen allocations. A first rerun of the soak did grow without end, by 27 MB of chunks a minute, because it sent no stamps and so dropped no pin.

**Test.** `a_trickle_of_reads_keeps_no_thread_for_good`.
