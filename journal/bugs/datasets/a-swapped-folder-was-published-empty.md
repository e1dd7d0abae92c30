# A swapped folder was published empty

**Found by** an independent test of the clients.

**How it showed.** While `dataset publish --keep 1` waited for a hung peer, a build exchanged the folder for a new one, and removed the old. The version had no files, and the real one was retired. Python published parts of two releases when the link `current` was turned. Both exited with 0, as the last release does.

**Cause.** The command read the folder that it had opened, and a removed folder lists as empty. Python looked up each file's whole path anew.

**Fix.** Python reads through open folders too. After its entries, both check each folder: if its path no longer leads to it, the publication fails.

**The first fix** let a folder pass that had left its place unchanged, so that a link could be turned. An independent test then emptied only the old release's subfolders, and all their files were left out. Times could tell that only by the clock of the disk's server. The same test published `.` from a working folder that had been removed, to which `.` still leads. An empty root with no links now fails too. On overlayfs, a removed folder of the lower layer keeps one link, and still passes.

**Cost.** A publication now fails if a link to its folder is turned, even if the old release stays whole. Python's errors name a file within the tree, not by its whole path.

**What it can't see.** A tree that is emptied in place, by a program that stands still while it is read. That is then what the path has.

**Tests.** `a_folder_that_is_replaced_and_emptied_is_not_published`, `test_python_sends_one_release_though_its_link_is_turned_and_back` and `test_python_sends_no_folder_that_is_replaced_and_emptied`.
