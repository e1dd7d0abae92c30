# A number that a restore had skipped could be retired

**How it showed.** `dataset retire obs@2` succeeded in a restored fabric whose first version was above 1,000. Whoever had mistyped a number was told that the version was gone.

**Cause.** Any number up to the last counted as published, and one that is not kept as retired already, so that a repeat succeeds.

**Fix.** A publication that jumps records the run that it has passed by, and retiring one of those is an error that says so. That is one entry for each dataset and restore.

**Not chosen.** Refusing every number below the restore's skip that is not kept. The repeat of a real retirement of an old version would then fail.

**What is left.** Runs that an earlier release has skipped were not recorded.

**Test.** `a_number_that_a_restore_has_skipped_is_not_said_to_be_retired`.
