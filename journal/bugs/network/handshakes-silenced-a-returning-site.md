# Handshakes silenced a returning site

**Found by** [the simulator](../../decisions/network/shortages-that-pass.md#still-open). When 1,000 overloaded peers lost and regained a site of 200, dozens of running peers were marked down, or had not caught up a minute later.

**Cause.** All of those were in the returning site. Each of its peers opens a link to the local end of each of 29 trunks, and a handshake costs these hosts 8 ms at each end. That is over 7 s of each host's time, asked for at once.
Ends that were late for that reason were passed over, which opened yet more links. One round of a host's 16 processes then took up to 9.4 s.

**Fix.** In a fabric of over 128, while either end is late or its own site is coming back, a peer opens links one at a time. They are eight times the measured delay apart, from 0.1 to 2 s.
Frames wait for their link's turn, and count as lost after 5 s. An end is not taken for silent meanwhile. Failure detection and views wait for nothing.
A late peer also sends datagrams to a site before it has measured its distance, which took a link.

**Test.** `a_thousand_overloaded_peers_get_over_the_loss_and_return_of_a_fifth`. With only [the receipts spaced](receipts-kept-a-slow-host-behind.md), seed 1 marked 27 running peers down and broke a promise. With the budget it marks none down.

**Cost.** On late hosts, whatever can't go as a datagram may wait seconds for its link. Roles still wait about 10 s for an owner in that scenario.

**Still open.** Of two fresh seeds, 12 keeps every promise with a gap of 27 s. On 11 the first peer has not caught up a minute after the load. With the later rules for chunks 11 passes, and 12 leaves a role without an owner. Neither was traced.
