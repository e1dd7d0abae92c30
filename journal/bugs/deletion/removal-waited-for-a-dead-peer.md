# A dead peer's removal waited for the grace time

**Found by** an independent test of removals, in which the other peers restarted meanwhile.

**Cause.** A peer that has run since the order may have leftovers, so it gets the grace time. Only the proposer remembered who had, and a new one assumed that all had.

**Fix.** The view records whether a member has been up while leaving. One that died unnoticed just before the order counts as such, so a new proposer still waits for it.

**Test.** `a_new_proposer_waits_only_for_a_leaver_that_has_run_since_the_order`.

**Cost.** A byte in the view for each member that is draining or out.
