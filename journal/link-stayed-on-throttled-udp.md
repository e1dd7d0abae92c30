# A link stayed on throttled UDP

**How it showed.** With UDP policed to 100 kB/s and TCP free, 8 of 9 writes of 300 kB failed or took over 5 s, for as long as the test ran.

**Cause.** A link left QUIC only after 5 s with no acknowledgement at all, and the next link went back to it.

**Fix.** Three periods of 2 s that each lose a fifth of their packets break the link. A link that times out amid such loss counts too, which a first version missed. For 15 minutes that end neither dials QUIC to the address nor gives it a ticket.
If TCP then resends a twentieth of its segments, the path itself is lossy, and QUIC is used again and kept.

**Tests.** `a_link_whose_udp_keeps_losing_much_goes_back_to_tcp_and_stays_there` in `crates/links/tests/links/quic.rs`, and `only_heavy_loss_that_lasts_counts`.

**Cost.** One broken link in 15 minutes on such a path. A throttle that delays packets and drops few looks like a thin line, and is not left.
