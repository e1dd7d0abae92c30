# A disk that came back as a new mount stayed unreadable

**Who found it.** An independent test of the store, on ext4 images.

**How it showed.** Two holders' disks dropped off for 8 s and were mounted again, whole. Their chunks gave 503 until a restart.

**Cause.** Reads kept their handles to the dead mount, also after errors.

**Fix.** A failed read closes its handle. A new mount is [a swapped folder](swapped-folder-got-no-writes.md), so the peer starts again on it.

**Test.** `a_disk_that_comes_back_as_a_new_mount_takes_no_write_from_this_start`.

**Cost.** One `open` after each failed read.
