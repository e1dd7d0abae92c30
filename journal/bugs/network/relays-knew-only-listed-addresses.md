# Relays knew only listed addresses

**How it showed.** Two of five peers were dead, and two behind NAT restarted at new addresses. No view could list those, and other sites could not read their chunks. The simulator's check that every chunk is read back found it.

**Cause.** While views wait, requests [follow the gossip of addresses](../../decisions/network/changing-addresses.md). But the path table below them still went by the view. It did not know the new address as a member's, so it dialled it and used no relay. The moved peer did not find itself in the view either, and kept no relays.

**Fix.** While a peer has no majority, its path table, and those of its clients, use the view with the gossiped addresses put in. That copy serves only to find paths. Frames for a listed address still find their way, and a moved peer publishes no listing until it has been dialled back, so a second copy of a peer can't at once take the first one's relays.

**Test.** `holders_behind_nat_that_move_while_views_wait_serve_other_sites`.

**Cost.** A copy of the view's members whenever the gossiped addresses change. No format or message changed. The relay and the reader must run this build too.
