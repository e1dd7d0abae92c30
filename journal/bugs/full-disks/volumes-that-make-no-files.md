# A fabric that filled on mergerfs did not return from a restart

**Found by** a review of the design.

**How it showed.** By default mergerfs makes no file below 4 GiB free. Three peers were filled there and restarted in order. None was admitted, so roles gave 503 and no pin could be dropped. Running out of inodes on ext4 did the same.

**Cause.** The reserve was only bytes, and every start needs new files.

**Fix.** A folder has 48 empty spare files. When the volume refuses to make a file, one is renamed. Chunks may have the first 24, and only the journal of views gets the last 8. Each survey makes the missing ones again. While that fails for want of space, it reports no more than the reserve as free, so the peer is full and takes no chunks.

**Test.** `a_volume_that_makes_no_more_files_is_full_and_still_takes_journals`, which needs root.

**Cost.** 48 inodes, and a `stat` for each survey.

**Limits.** Each start, checkpoint and compaction uses some. On mergerfs they come back only once a drop has freed enough, so a pool that stays full through many restarts still runs out. A folder that was already full under an earlier release has none.

**Not chosen.** Turning removed files into spares would make them last. But readers keep handles by name, and would read another file's bytes. It was [done later](spare-files-ran-out.md).
