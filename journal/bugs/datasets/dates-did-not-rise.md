# A path's date did not rise with its bytes

An independent test of the clients published two versions from Python mappings, with a file of equal size. `aws s3 sync`, `rclone sync` and `wget -m` all exited with 0 and kept the first.

**Cause.** HTTP and S3 stated the publisher's times, which were all 1970. A tar with fixed times, or two changes in a second, does the same. These tools can't use a BLAKE3 tag.

**Options.** Dating mappings by the clock mends one trigger. Stating the publication's time is right, but has every mirror fetch everything for each version. Changing times in the tree breaks "a tree keeps times".

**Fix.** A version records a floor and a ceiling, and states each time within them. The ceiling is the commit's second, and at least one above the last. The publisher compares its tree with the base's, where they differ, and reports the oldest change.
If the base is the version just before, and that time is above its ceiling, the floor stays. Otherwise it rises to the ceiling. A path through a link states the ceiling, and a version of an earlier release its publication. Fetches and JSON keep the tree's own times.

**Cost.** A rename, an added old file, or a tree from memory has such mirrors fetch all files again, and so does the upgrade. A publisher reads the pages of changed folders. Over one publication a second, dates run ahead of the clock.

**Missed at first.** If the latest version was retired, `latest/` [went back to older dates](latest-went-back-unseen.md).

**Tests.** `test_a_sync_sees_other_bytes_of_the_same_size_and_time` and `test_a_file_keeps_its_date_while_changes_have_later_ones`.
