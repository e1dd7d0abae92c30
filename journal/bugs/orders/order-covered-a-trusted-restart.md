# An order that waited covered a later restart with a boot record

**How it showed.** By reading, and then in membership's tests: a holder crashed after the order, and the order's view admitted it. Files that went while it was down then count as given up, and so does rot that it had found.

**Cause.** Only doubted and blank restarts ended an order. A boot record vouches for the votes, but not for every body.

**Fix.** Any restart of a peer that shares a slot with the named one ends it. A restart elsewhere does so only while its doubted vote could count under the order, or churn in a large fabric would drop most orders.
An age that reaches back before a process's clock began can't be compared, and ends the order too. The caller is told why; it used to time out with "no answer from" peers that were well.

**Tests.** `a_loss_does_not_cover_a_later_restart_that_is_trusted`, with the planted `order-covers-later-restart`; `restarts_of_peers_that_share_no_slot_with_the_named_one_do_not_end_an_order`; `a_loss_that_a_restart_has_ended_says_so`.
`a_loss_covers_only_the_restarts_that_came_before_it` now looks at the restarted peer's slots, and not at all.

**Cost.** An order that meets such a restart must be repeated.

**Fixed later.** An age [left out the time in a stalled link](stalled-order-was-dated-late.md). And a vote did not say which process cast it, so a successor [could pass for a predecessor](../views/voter-was-taken-for-its-predecessor.md) whose request was still held.
