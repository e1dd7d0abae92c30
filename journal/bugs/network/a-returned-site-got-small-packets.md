# A returned site got small packets

At [full size](../../measurements/where-the-time-goes.md), the machines of the site that had lost power passed 9,500 packets a second for the rest of the run, where the others passed 3,800. They carried no more bytes. Three of their clients began to be refused.

**The first guess** was repair. But their peers took no more frames than before the loss, so each frame took more packets. Those machines had about 450 ends of QUIC links, and all 466 others had 33. With packets of 60,000 bytes, only a link with small segments wants QUIC.

**The cause,** by reading. A link whose bytes go unacknowledged may have met a path that drops large packets, so links to that address use segments of 1,200 bytes for 15 minutes. A failed dial ended that, since size was then not the trouble.
A machine without power acknowledges nothing either, and nobody dials a peer that a view has marked down. So whoever had written to the site in its last half second came back with a fiftieth of the packet size. The gate within a site takes the smallest of its links' segments, so datagrams followed.

**The mend.** The finding is not made while the peer is marked down, and a view that marks it down or up ends it. `a_peer_that_was_down_gets_large_packets_when_it_returns` tries both orders. The simulator has no such rule, which is why it never showed this. The gain on rented machines has not been measured.
