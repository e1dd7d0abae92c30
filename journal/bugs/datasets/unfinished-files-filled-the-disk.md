# A fetch's unfinished files filled the disk

**Found by** an independent test of the clients.

**How it showed.** The fetch of 300 MiB onto a disk of 400 was interrupted at 200. Every rerun failed for lack of room, and left the disk full of hidden files. The last release does the same.

**Cause.** Each try copies the old draft's pieces into a new draft, and only a success removed drafts.

**Fix.** A fetch that runs out of room removes its unfinished files, old and new, and says so. The next try needs only the room that a first one does.

| Option | Why not |
|---|---|
| Go on in the old draft | Fetches of one file take no lock, and on some network disks none holds. Two could mix their versions in one draft |
| Try again within the same command | The second try would take an edit that was made during the first for the old copy, and replace it |
| Free the old drafts, and repeat the write that failed | A network disk may have reported the failure of an earlier write |

These were reasoned, not built.

**Cost.** On such a disk, one rerun still fails, and the unfinished files are fetched again.

**Test.** `test_unfinished_files_keep_no_version_from_a_disk_that_it_fits`.
