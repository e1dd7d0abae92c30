# No detour led to a voter that was down

**How it showed.** Five peers stopped, rebooted, and came back in a ring of links. Each reached three of the four votes that it needed, so none was ever admitted.

**Cause.** Detours were sought only to peers that are up, since most of the others are dead.

**Fix.** A proposer that calls for helpers also seeks a way to up to 16 of the missing voters that are down. A peer that is down could already carry frames.

**Test.** `peers_that_are_all_down_come_up_although_none_reaches_enough_voters_directly`.

**Cost.** While a view waits for dead voters, its proposer probes for each, less and less often, down to every 16 s.
