# A copy that took a running peer's path got no writes

**Who found it.** An independent test of suspected losses, on real processes.

**How it showed.** Each running peer's folder was copied, and the copy took its path by a mount, a rename or a link. After a restart, 50 acknowledged chunks and 20 calls were gone, under `healthy`.

**Cause.** `DataFolder::restore` locked the new folder and went on. The inventory looked only for names, and an appender asked only its own handle, so the peer kept syncing the old files.

**Fix.** Before each append and after each sync, the file's path must lead to the open file. If that path or the folder's leads to another, no later change succeeds, the boot record is erased, and the process starts again in place.
That closes every handle, and the folder is doubted like any copy, or blank if it is old. A folder of another peer's still counts as a failing disk.

**Also checked.** Single files that copies replace had the same fault. So had a relative `--dir` below a working folder that is swapped: the path is now made absolute, and the new start enters the working folder again.
A folder that is deleted, or replaced by an empty one, was already reported as vanished files. A peer that has been told to stop exits with 1 instead of starting again.

**Not chosen.** Closing the handles and going on. The copy may lack the last writes, and the core's offsets and indexes describe the old files.

**Tests.** `writes_go_to_a_copy_that_takes_the_folders_path` and `writes_go_to_copies_that_take_the_files_paths`. Each lost its second call without the fix.
The simulator has no handles. To the core the swap is now a restart on an old disk, which sweeps already draw.

**Cost.** Two more `stat` calls for each synced append, and a restart at a swap, which cuts that peer's connections.
