# Peers that started on a full disk served nothing

**How it showed.** Another program filled three peers' disks. After `kill -9` and a start, every read got 503. After an orderly restart, the last chunk that had been written did.

**Cause.** A start writes the last batch of each journal and segment again, since it may be only in the page cache. The journal did not open until that succeeded, and the segment's chunks counted as missing.
The failed copy took the last free bytes. The 512 KiB that a peer held back were in a file with no name, which a crash or the next survey handed to the other program.

**Fix.** With no room for the copy, a journal syncs the old file and reads the batch back past the page cache, which shows whether an earlier sync had failed. A segment's last chunks are served while they wait, as readers check them, and are copied only when they fit.
The ballast has a name, and is given up only to a write that has just failed for want of space, and only as much as that needs.

**Tests.** The two `peers_that_start_with_*` in `peer`'s `wire/space.rs`; `a_start_on_a_full_disk_opens_only_if_the_disk_itself_has_the_last_batch` in `store`'s `journal.rs`; the test in `ballast.rs`. Both model disks now leave the bytes of a failed sync out of an uncached read.

**Cost.** A data folder has one more file, of length 0.

**Options that lost.** Opening the journal read-only would serve chunks, but admit no peer, so nothing could be dropped. Always reading back in place of writing again would trust `O_DIRECT` where nothing forces it to, and some file systems serve that from the cache.
