# The manual's backup was empty for a host named `cache-eu`

**How it showed.** An independent tester on live peers typed the `tar` line of `backup.md` for hosts named `cache` and `cache-eu`. It exited with 0 and archived no data.

**Cause.** `--exclude 'cache-*'` matches any part of a path, and so the host's and the peers' folders.

**Fix.** The pattern names files inside a peer's data folder. The line had no other copy.

**Test.** `the_manuals_archive_has_everything_but_the_cache_whatever_the_host_is_called` in `stops` runs the line from the manual.

**Cost.** None.
