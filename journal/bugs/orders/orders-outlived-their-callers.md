# Orders outlived their callers

**How it showed.** A peer without a majority kept 300,000 orders for pins, and carried them out long after their client had left. A `declare-lost` that only
a minority had heard took effect 38 s later, on the named peer's next absence, and lost acknowledged writes.

**Cause.** A caller's order counted as the peer's own request. Those never expire, and each view dated them anew.

**Fix.** An order is pressed for 10 s after its caller last asked, and only the newest 1,024 are. A loss gets 60 s, since stuck views may need
orders for several peers, given one after another. It is dropped by any view that changes the named member's process, state or reach. A caller who still waits asks again.

That left two ways. A proposer lends its requests to helpers, who handed them back, so in stuck views an order went round for ever. A lent order is no longer handed on.
And a loss of a running peer, heard behind a cut, struck if that peer died up to a minute later: one view took both the conviction and the order. A peer that is up stores with no view
to show it, so its loss gets more than 10 s only while a majority votes and is not enough.

**Tests.** `tests/fabric/orders.rs` in `core/membership`, and the regression `order-waits-behind-a-cut`.

**Cost.** An order for a peer that is just being marked down may take one retry.

**Option that lost.** Dropping a loss only when the peer comes up. An order for a running peer would then wait behind a cut, and strike when that peer died.
