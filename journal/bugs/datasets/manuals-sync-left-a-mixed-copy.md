# The manual's `aws s3 sync` left a mixed copy

**Found by** running the manual's commands in a loop on a wide and deep tree, while versions were published and retired, directly and behind one or two nginx.

**How it showed.** A sync over the copy of an earlier version kept the files that had been removed since, and exited with 0.

**Cause and fix.** The command lacked `--delete`. That is safe here, since a retired version's listing fails, and is never empty.

wget and rclone gave a whole version or an error in each of 242 runs.

**Test.** `test_the_manuals_sync_keeps_no_file_of_the_version_before`.
