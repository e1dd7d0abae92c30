# Any view passed for a repeated `declare-lost`

**How it showed.** A review of [the rule that an order is carried out once](order-was-carried-out-twice.md): for a lost peer with no slots left, a taker that was one view behind reported success while views still waited.

**Cause.** An order counted as done once a later view had raised the floors of the peer's slots. With no slots that is true of any view. With slots, the view of an earlier order passed too.

**Fix.** The caller draws an id for its order, and the edit `Lose` names the ids that it carries out. Only that view answers the caller and ends the request. Peers remember the ids for two minutes, to answer retries.

**Tests.** `not_just_any_view_passes_for_a_repeated_loss_of_a_peer_without_slots` and `nor_does_the_view_of_an_earlier_order_for_that_peer`.

**Cost.** A new edit under rules 3. The state of a view is unchanged, so a peer that gets a snapshot sees no ids, and refuses the orders that are older than it.
A client that has been idle since an earlier order for that peer no longer has to give its order twice.
