# A declared role stayed deleted after it was resumed

**How it showed.** An independent tester on live peers deleted a role, suspended it, declared it and resumed it. Its `on_start` never ran, so its timers were never set.

**Cause.** The owner creates a declared role again when it starts, after a timer, and at the declaration. A suspended role skips that, and nothing tried again.

**Fix.** The owner also tries after each control.

**Test.** `a_deleted_role_that_was_declared_while_suspended_starts_when_it_is_resumed`.

**Cost.** None.
