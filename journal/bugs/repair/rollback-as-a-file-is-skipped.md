# A rollback just as another holder skipped a file

**How it showed.** One holder went on without a file that it could not read, and before it had caught up, another started on an old disk. The third had everything, but the slot waited for an operator.

**Cause.** Two blank holders are a majority that may have acknowledged something. That ignored when each had lost its data. The first had skipped its file only because the others had caught up since its start.

**Fix.** A holder's answer counts as complete beside a trusted copy that has caught up since that holder's start, and since the slot last moved. The trusted copy has what was acknowledged before, and the running process has what it acknowledged after.

**Tests.** `rollback-as-a-file-is-skipped.toml`. In the model, `a_holder_that_has_caught_up_makes_good_an_earlier_loss_of_another`, and `a_holder_that_has_caught_up_makes_good_no_later_loss`, which catches `level-forgives-later-loss`.

**Cost.** None.
