# A swapped folder was published empty

**Found by** an independent test of the clients.

**How it showed.** While `dataset publish --keep 1` waited for a hung peer, a build exchanged the folder for a new one, and removed the old. The version had no files, and the real one was retired. Python published parts of two releases when the link `current` was turned. Both exited with 0, as the last release does.

**Cause.** The command read the folder that it had opened, and a removed folder lists as empty. Python looked up each file's whole path anew.

**Fix.** Python reads through open folders too. After its entries, both check each folder: if it has changed since it was opened, and its path no longer leads to it, the publication fails. Either alone is no error, so files may still be added, and a link may be turned while the old release stays whole.

**Cost.** A folder that is renamed while it is read now mostly fails, since that moves its `ctime`. Python's errors name a file within the tree, not by its whole path.

**What it can't see.** A tree that is emptied in place, by a program that stands still while it is read. That is then what the path has.

**Tests.** `a_folder_that_is_replaced_and_emptied_is_not_published`, `test_python_sends_one_release_though_its_link_is_turned` and `test_python_sends_no_folder_that_is_replaced_and_emptied`.
