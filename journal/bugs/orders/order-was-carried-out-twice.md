# One `declare-lost` was carried out twice, or not at all

**How it showed.** A holder lost its files between two views that both had one order, and reads got 404. A peer that had slept with an order repeated it six seconds later, and a chunk was lost.
The other way round, a repeated order was reported as done by any view that came next, with or without it.

**Cause.** "The peer is lost" stood in for "this order was carried out". A retry looked like a new order, and a new order like an old one.

**Fix.** An order names the view that its caller had when it was given. It is done once a later view has raised the floor of each of the peer's slots.
A retry that meets such a view is answered from it. If its age says that it came after that view, it is refused, since it may be either.
A peer whose wall clock has run ahead of its monotonic one has slept, and drops the orders that it holds.

**Tests.** The regressions `order-lands-twice-around-lost-files` and `order-lands-again-after-a-sleep`; `a_loss_whose_answer_is_lost_is_carried_out_once`, with the planted `order-lands-twice`; `a_repeated_loss_is_not_called_done_by_a_view_that_lacks_it`.

**Cost.** A client that has been idle since an earlier order for that peer must give its order twice. An older client names no such view. [Orders' ids](any-view-passed-for-a-loss.md) have since ended that repeat.

**Wrong guess.** That the age alone tells a retry from a new order. It is too short after a sleep.
