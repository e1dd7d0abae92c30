# A failed migration was not listed

**Found by** an independent test of roles. A role refused every call, and `roles --stored` showed it as sound.

**Cause.** Only the owner's log had the failure.

**Fix.** The start that fails notes why in the role's state, and the next that succeeds removes the note. The list has it as `unmigrated`. A note in the owner's memory would go when the idle role is unloaded, and comparing versions would also name each role that has not been tried yet.

**Test.** `a_failed_migration_is_reported_until_a_build_can_run_the_role`.
