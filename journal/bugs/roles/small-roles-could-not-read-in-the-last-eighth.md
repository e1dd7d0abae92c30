# Small roles could not read chunks in the last eighth of a replica's budget

**How it showed.** One list had filled 88% of a replica's budget. Nine of twelve small roles then got no answer to a read of 10 kB, until the list was deleted.
An independent tester on live peers found it. It came with [the credit for chunks](many-readers-passed-a-replicas-budget.md), and was never released.

**Cause.** The replica gave one figure for its room, the one for large roles. The owner applied it to all roles.

**Fix.** The replica gives its budget and what is used of it. The owner works out each role's room by the rule that the replica itself follows.

**Test.** `small_roles_read_chunks_in_the_last_eighth_of_a_replicas_budget`, in the peer's wire tests.

**Cost.** The answer has two numbers instead of one, under rules 3.
