# Declared roles beyond the memory were skipped in silence

**Found by** an independent test of the operator's tools.

**How it showed.** Of 120,000 declared roles, 47,400 acted while every peer was ready. Lowering the count freed nothing, and new roles got 503.

**Cause.** An owner passed over a declared role without memory, kept no note of it, and looked again only at the next view. A role that has only been started has a record, like any other.

**Fix.** The owner keeps the slots of such roles, is not ready while it has any, and looks again each second. An undeclared role that has nothing but a fresh ledger is deleted as it is unloaded. Where memory is short, each view also wakes those that a restart left behind.

**Test.** `declared_roles_that_do_not_fit_are_reported_and_go_when_their_count_is_lowered`, in `crates/core/peer/tests/wire/memory.rs`.

**Cost.** A count that is too high makes peers unready. A role whose `on_start` stores anything is not unused, and stays.
