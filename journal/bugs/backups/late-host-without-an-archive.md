# A restore waited for a peer that was up

**How it showed.** An independent tester on live peers restored seven hosts with one archive lost. That host and one more started after the grace time. Their shared slots stayed incomplete, and `status` waited for a peer "to return" that was up.

**Cause.** Both went out, and the slots were refilled from the survivor. A missing holder is struck off only when it brings the disk that it had, and this one had none.

**Fix.** Only of the advice. `status` and `explain` say for each missing holder what ends the wait: for one that came back without its data, only `declare-lost`. The peer stays a member, and nothing is lost once the other two holders are there.

**Still open.** The wait. The survivor and the returned holder have every write between them, but only if neither disk was rolled back, and the view does not know that a restore vouches for both. Going on would need a new edit of views. Nor can a holder say so, by reading: the late one holds no slot when it starts, so its mark goes at once. The expected failure has no restore in it, so a fix must add one. Without a restore, the wait is right.

**Tests.** `status_names_the_order_that_ends_the_wait_for_a_late_host_without_an_archive` in `stops`, and `known_issue_a_slot_waits_for_a_wiped_holder_though_its_two_others_are_there` in `views`.

**Cost.** None.
