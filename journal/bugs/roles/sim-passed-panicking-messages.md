# `sim` passed a run whose messages all panicked

**Found by** an independent test of roles.

**How it showed.** The run printed each panic, and then "every promise held".

**Cause.** The check looked only for work that still panics once the users have left. A message that panics is dropped, and so never does.

**Fix.** A message that crashes fails the run. After any other panic, whose caller hears of it, the verdict says that role code panicked.

**Test.** `a_message_that_panics_fails_the_run` and the test after it, in `crates/selvedge/tests/program/verdicts.rs`.

**Cost.** A program whose messages panic on purpose must return errors.
