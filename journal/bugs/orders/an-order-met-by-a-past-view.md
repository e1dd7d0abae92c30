# An order was met by a past view

**Found by** an independent check of clients' records, and again by a test of suspected losses.

**How it showed.** A peer was cut off for seconds, while a drain was ordered and undone elsewhere. The same drain, given to that peer, got 200 and did nothing. A new pin got a dropped one's id. `undrain` got 200, and its peer was removed for good.

**Cause.** An order waited for the view to be confirmed only if that view met it. Otherwise the first view that met it gave the answer, though it had been decided before the order came. `remove` was answered from any view that had the peer leaving, though `undrain` reverses that.

**The fix.** Every order waits for the confirmation before it is taken. That view and all later ones were the newest at some moment after it came. Two need none: the loss of a member, which only a view that names its id answers, and a removal that has ended.
The list of orders that were being confirmed is gone, since each attempt names its caller's view, which covers the same case.

**Not chosen.** Taking the order at once and holding back only its answer saves a round trip. But a past view also drops the pending request, so the caller would have to be told "not done" of an attempt that a proposer might have.

**Cost.** One confirmation for each order, roles' pins included. Those that wait together share one.

**Test.** `an_order_is_not_met_by_a_view_that_was_past_when_it_came`, with the planted bug `order-meets-past-view`. The outside check's `order-behind` finds it five times of five on `5c587b5d`.
