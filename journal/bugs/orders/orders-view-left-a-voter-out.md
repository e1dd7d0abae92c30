# An order's view left out a voter that it had counted

**How it showed.** The live test `two_of_three_are_restored_elsewhere_and_the_third_is_declared_lost` hung in 2 of 12 runs on a busy machine. `declare-lost` succeeded, its view admitted one of the two restored peers, and the next view waited for the lost peer again.

**Cause.** A peer at a new address is admitted only after a duplicate check of its old one. For a request that came after the bid, that check began when the views had been stuck for 2 s. An order that was already there took effect at that same moment, so its view was made without that peer. The order ends with its view.

**Fix.** A proposer whose votes are enough only under an order makes no offer until the duplicate checks have ended.

The test's cases showed a second way there, which needed no race. A peer that was restored at the lost one's address could not be admitted while that one was listed as up. The order's view marks it down, so that view now frees its address too.

**Tests.** `an_orders_view_admits_the_voters_that_came_back_elsewhere` and `an_orders_view_admits_a_voter_at_the_lost_peers_address`.

**Cost.** Such an order takes up to 5 s longer if nothing answers at an old address.

**Wrong guess.** That the [dating of orders](stalled-order-was-dated-late.md) dropped the order too soon. The order was carried out as it should be.

**Option that lost.** Keeping the order for a second view. The first marks its peer down, and an order must not outlive that.
