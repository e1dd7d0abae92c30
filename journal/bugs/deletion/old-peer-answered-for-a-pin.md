# An older peer answered for a pin from its own view

**How it showed.** During an upgrade, `pin create` once returned the id of a pin that had just been dropped. Names of pins were also looked up unconfirmed until the last peer was upgraded.

**Cause.** Inferred, not traced: orders went to any peer, and an older one answers from its view without confirming it.

**Fix.** Orders and confirmations go only to peers that confirm, if one is up. `declare-lost` still goes to any, since views may be stuck with that one dead.

**Test.** `during_an_upgrade_orders_and_confirmations_go_to_a_peer_that_confirms_its_view`.

**Cost.** Early in an upgrade, one peer takes all orders, and they wait while it is dead but not yet down. Older callers, and fabrics with no newer peer up, behave as before.
