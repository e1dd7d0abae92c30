# The service user could not read the mark of a restore

**How it showed.** An independent tester on live peers ran `restore` as root under `umask 077`. Every peer then exited with "can't read RESTORED".

**Cause.** The mark had its maker's owner and umask. Under `umask 022` a peer could read it, but not note its stage there.

**Fix.** The mark gets the folder's owner, and is readable by all. It is always a new file, so that root never gives away what a link leads to.

**Test.** `a_restores_mark_belongs_to_the_folders_owner_under_any_umask` in `stops`. It checks a change of owner only as root.

**Cost.** None.
