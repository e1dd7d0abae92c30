# One bad shelf ended a peer

**Found by** a review of the journal.

**How it showed.** A damaged or missing `shelves-*` file made the peer exit, though a start makes them anew.

**Cause.** The peer left that start to an operator.

**Fix.** It starts again in place, as it does when its folder is replaced.

**Test.** `a_peer_whose_shelves_are_damaged_starts_again`, in `crates/selvedge/tests/runaways.rs`.

**Cost.** It is still a restart. Reading one shelf's roles back from the journal would need an index of it.
