# A volume that stayed full ran out of spare files

**Found by** an independent test of datasets. [The first fix](volumes-that-make-no-files.md) had named it as a limit.

**How it showed.** With no free inodes, 11 starts used up the spares that chunks may have. After 14, a retired version was not freed. In the end not even views could be stored.

**Cause.** A removed file gave no spare back. The core also did not know that files were scarce. Each start left short files, and a disk that is short of bytes begins a file for each large batch, so 40 calls of 20 kB could take all the spares.

**Fix.**

- While the volume makes no files, a removed one is renamed, emptied and kept as a spare. One that has another name, or is a link, is not. A read that was under way at that moment is made again, since it may have met another file's bytes.
- Views and roles take their own spares first.
- A survey says that files are scarce. Journals then grow their files to 256 MiB, and are compacted once they have four short ones. Small segments are merged in twos. No body is fetched, and no role is shelved.
- The core, and no longer the disk port, decides how much of such a volume counts as free. So a checkpoint of any size has its room.

**Tests.** `a_pool_that_stays_full_makes_as_many_files_as_it_removes`, which needs root, `a_removed_file_becomes_an_empty_spare_unless_it_has_another_name`, and `a_few_spare_files_last_through_any_number_of_starts_and_calls`.

**Cost.** Two more syncs for a removal on such a volume, and a checkpoint at every third start. Each start makes and removes one empty file.

**Still open.** A folder that an earlier release filled has no spares, and its peer is not admitted until the volume makes a file. The log now names that cause. A start would have to append to an earlier process's file, which the journal never does.
