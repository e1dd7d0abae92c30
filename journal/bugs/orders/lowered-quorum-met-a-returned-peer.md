# A quorum that was lowered for a lost peer missed that peer's vote

**How it showed.** Of three peers, C was declared lost. B died, C came back, and an order for B let A and C decide views. Then C died, A came back with an old disk, and B came back.
A and B decided the same view numbers again, with no order.

**Cause.** While a view had a member down and lost, the others alone were a quorum, even after reboots. That counts on the lost member never voting, and an order for another peer needs that vote.

**Fix.** No quorum depends on who was declared lost. Only an order that no view has yet overrides a wait, and for that one wait.

A repeated order could also be used up by a value that an earlier ballot had left, with the rebooted peer still not admitted. It now stays while such a peer waits.

**Tests.** `two_lost_peers_that_return_in_turn_do_not_fork_the_chain_beside_an_old_disk` forked before. The pairs of ballots in `quorum.rs` now allow a rollback after an order.
`a_lost_member_is_waited_for_again_beside_a_rebooted_or_blank_one` needs the second part.

One test demanded the lowered quorum: `only_an_operator_unsticks_a_view_that_waits_on_doubted_votes` ended with a restart that needed no second order. Its peers can't tell that restart from the schedule above.
It now demands the same of a crash that leaves a boot record, and for a reboot the wait, its name in `status`, and that one order ends it.

**Cost.** Availability. With one of three peers lost, or two of five, each reboot of another stops views until the order is repeated. Replacing or removing the lost peer ends that.
While builds are mixed, an old proposer still lowers its quorum.

**What no protocol removes.** If the operator repeats the order in that schedule, the views fork. A and B then hold exactly what they would after a plain reboot beside a peer that is gone for good, so whatever frees one case frees the other.

| Option that lost | Why |
|---|---|
| Keep lost members out of an order's quorum too | Two running peers of three would wait for good, whatever the operator says (`two-lost-names-stop-views`). |
| Lower it only beside a peer that has kept running | That peer may be the one that was named, behind a cut. |
| The same, if it had a majority until moments ago | A frozen peer believes that too, so an answer would depend on a clock. |
