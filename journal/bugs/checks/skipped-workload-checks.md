# A workload's check was skipped in silence

**How it showed.** A check that always fails passed under 0.1% loss, and after two disks were wiped 34 s apart. A tenth of a sweep's seeds skipped it.

**Cause.** The check ran only if the faults alone showed that every slot must serve, and a wiped disk counted as lost for good.

**Fix.** Otherwise the run now looks: if everything was read back and every slot has caught up, the check runs. A skip is reported, and 6% of the first 1,200 seeds have one.
A replaced disk ceases to be a loss once its peer has been ready for 0.5 s. That is noted without ending a window, so seeds keep their schedules.

**Also found.** A check that failed before any simulated time passed was never heard if the run had nothing left to wait for. We first blamed rot that was still being mended.

**Tests.** `invariants_are_checked_*`, `a_repaired_disk_excuses_no_later_loss` and `a_skipped_check_is_reported`, in `crates/selvedge/tests/verdicts.rs`.
