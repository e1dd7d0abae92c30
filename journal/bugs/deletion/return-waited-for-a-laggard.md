# A slot's quorum waited for a laggard

**Found by** [a check of uplinks](../../reviews/checking-uplinks-and-quiet-proofs.md). While a peer of a large fabric is views behind, the proposer [rests 3 s between views](../views/a-view-for-each-starved-peer.md). A peer's return waited that out, even if a slot had no quorum without it.

**Fix.** Such a return does not wait. Any other still does, since no slot or role waits for it.

**Test.** `a_return_waits_for_a_laggard_only_if_no_slot_needs_it`.

**Cost.** More views while many peers return beside a laggard. That was expected to fail the simulated tests of saturated hosts, and did not.
