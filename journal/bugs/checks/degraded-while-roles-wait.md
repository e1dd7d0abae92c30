# Health said `degraded` while every role waited for an operator

**How it showed.** With one blank copy and two doubted ones, no role ran. Health gave 0 slots unavailable, and `refilling`, whose advice is to wait.

**Cause.** Availability was judged from the view, which does not know how far copies can be believed.

**Fix.** A holder that has every answer and is still not trusted reports the new cause `stuck`, which makes the fabric `unavailable`.

**Test.** `a_slot_that_waits_for_an_operator_is_unavailable` in `tests/wire/starts.rs`.

**Cost.** An older build can't read the cause, so it is reported only under view rules 3.
