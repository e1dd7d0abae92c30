# A file that was being saved was left out

**Found by** an independent test of the clients.

**How it showed.** A program saved one of 3,000 files every 10 ms. Up to 12 of 100 publications succeeded without one of them, by the command and by Python. On btrfs that happened even to a file that was replaced by a rename, and so was there at every instant. The last release does the same.

**Cause.** A folder was listed once. POSIX lets a listing miss any name that is added or removed meanwhile.

**Fix.** A folder is listed until two listings in a row have the same names and the same stamp after them. So the second is of a folder that stood still. The names are compared too, since times are coarse. After 32 listings the publication fails.

The test advised checking the folder again after all its files were read. That was not built, since it would fail every long publication of a folder to which files are added.

**Cost.** Each folder is listed twice. One that never rests for as long as a listing takes can't be published, unless it only grows.

**The first fix** failed those too, which an independent test met at 50,000 files and 50 new ones a second. Nine listings in a row that lose no name, and gain some, now count as well. In such a folder, a name that is replaced during all nine can still be missed.

**What it can't see.** A program that has removed a file, and stands still for both listings before it makes the new one. The folder then truly lacks it, just as a file can be truly half written. On a saturated machine, that test's saves in git's style still cost 6 of 100 publications a file. Those in vim's style cost none, and btrfs was not at hand.

**Tests.** `a_listing_counts_only_if_its_folder_stood_still`, `a_folder_that_only_grows_is_listed_though_it_never_rests` and `test_python_takes_only_a_listing_that_the_next_agrees_with`.
