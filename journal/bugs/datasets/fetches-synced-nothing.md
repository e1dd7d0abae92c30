# Fetches synced nothing

An independent test of the clients cut the power 8 s after Python's `fetch` had returned. The folder was there, and its 20 files were empty. The command line's fetch did the same.

**Cause.** Both renamed without a sync, and ext4 commits a new name before its data.

**Fix.** Python syncs each file and folder, renames, and syncs the parent. The native fetch syncs each file before its rename, and the file system once at the end.
That also covers what it found in place, which a killed fetch or `cp` may have left unsynced. Small files have become jobs of their own, so that their syncs overlap. `get -o` synced its bytes already.

**Cost.** One sync for each file. The last one also waits for other programs' writes to that file system. In one run on a busy virtual disk, 1,600 files took 0.5 ms each, and the last sync 0.16 s.

**Test.** `test_a_fetched_folder_outlasts_a_power_cut`, for both.
