# A peer whose address changed was marked down

**Found by** [the check of the promises](../../reviews/promises-of-3f238be4.md), in 5 of 7 tries.

**Causes.** The peer looked at its address every 5 s, and a machine that acknowledges no probe is down after 0.4 s. That was the first guess, and mending it alone still lost 4 tries of 4 on live peers. The view had the new address within 0.2 s, and the peer was convicted afterwards: its monitors went on probing the old one.

**Fix.** A monitor drops a probe link when its target's address changes. A peer that can move asks its machine ten times a second whether it still has its address. None of 8 live tries then marked it down.

**Tests.** `probes_follow_a_peer_to_its_new_address` and `a_lost_address_is_looked_up_at_once_and_a_routers_is_not`.

**Cost.** Ten wake-ups a second. A machine that has no address for over 0.4 s still looks dead, as after any cut of that length.
