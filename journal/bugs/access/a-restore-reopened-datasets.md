# A restore reopened what had been closed

**Found by** an independent test of suspected losses.

**How it showed.** After a backup, a dataset was made private and a version retired. After the restore, and all that the manual said to repeat, strangers read both.

**Cause.** Only tokens recorded the restore after which they were vouched for. The manual's list lacked settings and retirements.

**Fix.** A dataset records the restore after which it was made public, and is closed under any other. `dataset list` shows it as `suspended`. `restore` and `take-over` print each kind of order that may be undone, with its commands. Nothing can list the orders themselves, since they are what was lost.

**A choice.** A publication with `--public` reopens a dataset too. Letting only `dataset set` do so would guard against a timer, but would have `--public` succeed and do nothing, and that timer would have undone `--private` with no restore.

**Cost.** Public readers wait for the operator after each restore or take-over. Earlier releases recorded nothing, so the upgrade of a fabric that was ever restored suspends its public datasets once.

**Tests.** `a_restore_reopens_nothing_and_says_what_to_repeat`, `each_restore_suspends_public_access_until_it_is_given_again`.
