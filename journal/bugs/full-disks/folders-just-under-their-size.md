# A folder just under its size passed it, or never shrank

**Found by** the simulator, at seed 263 of the test of tiny journal files, and by reading the rule that it broke.

**How it showed.** A peer was killed while a checkpoint and a compaction had nearly all of its room. After the restart it passed its size by a tenth, though that had never been lowered.
A peer whose size was lowered to 200 kB above its files did the opposite. It freed nothing after a drop, since no segment's copy fitted.

**Cause.** The start guessed from the files' lengths whether the folder needed more room to shrink. With under 32 KiB left it lifted the limit for every writer, which is also how [a journal's last batch](checkpoints-cut-short-on-a-full-disk.md) could be written again past the size. With more, it gave nothing.

**Fix.** Such a start gets only the missing 32 KiB, out of what the size keeps for the folder itself. The budget, which knows what a compaction needs, lets one pass the size while there is no room for it and no checkpoint is about to make some.

**Tests.** `chunks_that_just_fit_a_lowered_size_are_freed_by_a_drop` and `a_peer_that_starts_at_its_size_can_record_that_and_no_more`. They replace the half of an older test that expected the lifted limit.

**Cost.** Such a folder passes its size by up to one segment while it compacts.

**A wrong guess.** That the new leave for a checkpoint to pass the size had caused the failure. The trace showed that it was never given.
