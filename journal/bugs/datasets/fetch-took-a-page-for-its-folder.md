# A fetch took one page for the whole folder

An independent test of datasets cut a folder of 31 files to 7. `fetch --delete` exited with 0 and left all 31, on each try.

**Cause.** The 7 were exactly the first page of the 31. The copy recorded "has this page" and "is this folder" as one fact, so the folder was skipped.

**Fix.** They are two facts, `Copy::has_stretch` and `Copy::has`. Nothing else reads them. It costs nothing.

**Test.** `a_folder_that_shrinks_to_one_of_its_pages_loses_the_others`. The random fetches beside it also cut folders short.
