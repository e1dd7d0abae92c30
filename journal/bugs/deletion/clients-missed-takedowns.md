# Native clients missed takedowns

Independent tests found two ways. A Rust program that had been idle read a file 40 s after its takedown. A mirror that had the file kept it, and its fetch exited with 0.

**Cause.** An idle client follows no views, and any view counted as proof that a file was not listed. A fetch skipped the question for whatever the copy had.

**Fix.** Only a view that was confirmed in the last 20 s says "not listed". Otherwise the holders are asked, while a confirmation runs in the background. Always waiting for one would have made reads need a majority.
A fetch skips no page above a file that may be banned, so its verdict does not depend on the copy. The fabric no longer has those bytes to give, so only `--delete` removes them.
At first it did so only for an exact match, and a second independent test kept the file by `chmod +x`. It now clears the path.

**What failed.** A new client first asked about all of a tree's files at once, and on a busy machine a publication of 1,200 was refused as filling the line. It now asks about 8 at a time, until its view is confirmed.
With three peers on one crowded core, 5,000 files were refused in 2 of 9 publications, which took 30 s. Since then 10 of 10 pass in 3 s, against 1 s in the last release. No lasting test makes that load.

**Cost.** One confirmation every 5 s while a client reads or publishes datasets. With no majority a fetch starts 2 s later, and asks about each file.

**Tests.** `an_idle_client_does_not_read_a_file_that_was_taken_down_meanwhile`, `a_client_with_no_recent_view_asks_about_few_takedowns_at_once` and `a_copy_that_has_a_file_hears_of_its_takedown`.
