# Frozen peers carried out orders that had been given up

**Who found it.** The work on [late orders](orders-that-outlived-their-callers.md), which left it as an expected failure.

**How it showed.** A peer took a pin's drop, stood still with all its clocks for a minute, and then had it carried out.

**Cause.** An order's age is summed from the clocks of those who hold it in turn.

**Fix.** The fabric's state shows what those clocks miss: a view marks the frozen peer down. So a date rests on the view in which it was given, and is void once its giver has gone down or come back since. Each side checks that, since the frozen peer is the last to know.

| Who checks | What ends |
|---|---|
| A peer or a role's owner that takes a request | The date of a caller that has been away since its own view |
| A proposer, at a submission and at each view | The orders of such a carrier |
| The frozen peer, once it has that view | The orders and `$` calls that it holds or makes, and its stamps |

The command line and the Rust client date each order by a peer's stamp, and Python sends one, so none has to ask for this.

**What no protocol can do.** If a majority is frozen, no view shows it. They wake with the inputs of peers that never stood still, but for the sender's silence, and a last word from the sender can be frozen in their hands like the first.
Likewise a freeze that ends before the peer is marked down adds its few seconds to an order's life. Plain HTTP without a stamp counts from its arrival, which is after the freeze.

**Not chosen.** Letting an order act only in the view after the one that its sender saw. A busy fabric would refuse orders without end, and a frozen majority makes no view either.

**Also checked.** A frozen minority's writes, for which [the argument](../views/a-minority-went-on-acting.md#what-no-protocol-can-do-cheaply) stands: it never hears of that view.

**Tests.** `an_order_ends_with_its_caller_though_a_peer_that_holds_it_is_frozen_with_its_clocks` freezes each peer after each frame. There are also `so_does_the_deletion_of_a_role_at_a_frozen_peer` and `a_stamp_from_before_a_freeze_dates_nothing_after_it`. No live peer was frozen.

**Cost.** An order fails if its gateway is marked down or comes back while it waits, though it may still be young.
