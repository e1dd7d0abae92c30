# An old build erased newer views

**How it showed.** The first release, started on upgraded folders, exited at once. But it had rewritten each journal of views to end before the upgrade. Pins were gone, and their ids were used again.

**Cause.** The rise of the rules was recorded as a change. A build refuses newer rules in a snapshot, but took a change that it could not apply for damage, and wrote its own stale view over the rest.

**Fix.** A rise is recorded as a snapshot, and so is a view that a start finds under newer rules than its snapshot. That protects a folder from the builds that are out there.
This build also refuses an undamaged journal with a change that it can't read or computes otherwise.

After a crash, every build writes the last file's last batch again before it looks at that file's records. So a checkpoint now ends its file, and an older build stops at that one.
Only a crash between those two writes still lets it add its harmless copy.

**Tests.** `the_first_release_refuses_a_folder_whose_rules_have_risen` and `a_folder_with_a_change_of_a_later_release_is_refused_and_left_alone`.

**Cost.** One snapshot for each rise, and one more small file and sync for each checkpoint.
