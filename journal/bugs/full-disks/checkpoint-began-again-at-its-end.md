# A checkpoint that was all but written began again, past the peer's size

**Found by** 600 more seeds of [the test of tiny files](role-journals-that-could-not-shrink.md). It broke P56.

**Cause.** In seed 1581, 603,829 of 604,120 bytes were written when the peer was killed. Four starts that were killed during their replay then left 57 kB free. A checkpoint went on only if 64 KiB stayed free beside its rest.
That margin is for just such starts, but once they had used it, the 300 bytes "did not fit". The rule for a lowered size then took over, and wrote a whole new checkpoint past the size.

The same trace showed a second leave to pass the size, which was not used. It was given just after a checkpoint, before a survey had seen what that had freed.

**Fix.** The rest of a checkpoint may take half of what is left, however little. If even that fails, it is the rest that passes the size, and not a new checkpoint. No leave is given on a stale survey.

**Test.** `a_full_peer_that_is_killed_in_a_slow_checkpoint_ends_it_within_its_size`, which was the expected failure.

**Cost.** None.

**Wrong guess.** That records had taken the room. They stop at twice the margin.

## A backlog wasted blocks

Once other changes had moved its schedule, the test of tiny files failed at seed 317, on `d4812cd9`. A peer that caught up during a checkpoint took 1.15 MB of records at once, which left just the checkpoint's room and 128 KiB.
That tuning has batches of 16 KiB. On a full disk each begins a file, and the 67 files wasted more than that margin in blocks. The checkpoint then filled the disk for good.
The budget now counts a block for each batch that waits (`a_backlog_on_a_full_disk_counts_the_blocks_that_its_files_will_waste`). With the usual batches of 8 MiB, that changes next to nothing.
