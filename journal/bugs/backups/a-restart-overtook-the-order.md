# A restart overtook the order that waited for it

**Who found it.** The sweep, at harsh seed 750772418, which the last release passes. A review then found that the simulator had been made to repeat the order, with no fix to the product.

**How it showed.** Views waited when a peer was declared lost. Two seconds later a holder restarted with its boot record, which freed them. The order was dropped, and its slots waited for the lost peer.

**Cause.** An order [must not cover a later restart](../orders/order-covered-a-trusted-restart.md), since files may have gone while the peer was down. So any such restart ended it. But it covers one only if its view admits that, and a trusted process votes without being admitted.

**Fix.** A proposer that holds both decides the order first, and admits the restart in the next view. The chain is then what it would have been if the order had been decided at once. A doubted or blank start still ends an order, as does the named peer's own.

**Also mended.** An order waived the doubt about any voter that had asked to be admitted, on the ground that a later one would have ended it. A stop token gives a trusted request and a doubted vote, so that was not quite so. The request's date is now checked too (`an_order_waives_no_doubt_about_a_later_start_that_has_only_a_stop_token`).

**Tests.** `an_order_outlasts_the_trusted_restart_that_frees_its_view_and_does_not_cover_that`. The simulator repeats no order without an operator again, and all eight seeds of `a-restart-overtakes-the-order` then fail without the fix.

**Cost.** Such a restart waits for one more view.

## What is left

A process that comes back as the first in rank proposes its own admission before it hears of the order. Once that view is decided, no later one can leave the restart uncovered, since a slot has one floor for all its holders. The fix was tried on that case, and fails it.
Mending it takes voters that refuse a ballot because they hold an order, or an order that names the starts that it covers. The second would also end [the other repeat](../repair/an-order-came-before-the-detector.md#what-is-left). Both change what a view may give up, and a repeated order costs no data, so neither was built.
