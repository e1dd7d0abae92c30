# A link stayed on throttled UDP

**How it showed.** With UDP policed to 100 kB/s and TCP free, 8 of 9 writes of 300 kB failed or took over 5 s, for as long as the test ran.

**Cause.** A link left QUIC only after 5 s with no acknowledgement at all, and the next link went back to it.

**Fix.** Three periods of 2 s that each lose a fifth of their packets break the link. A link that times out amid such loss counts too, which a first version missed. For 15 minutes that end neither dials QUIC to the address nor gives it a ticket.
If TCP then resends a twentieth of its segments, the path itself is lossy, and QUIC is used again and kept.
A minute with no heavy loss clears the count. At first only a busy period did, so three short cuts on a quiet link added up, however far apart. Cuts that are close together [still did](cuts-taken-for-throttled-udp.md).

**Tests.** `a_link_whose_udp_keeps_losing_much_goes_back_to_tcp_and_stays_there` in `crates/links/tests/links/quic.rs`, `only_heavy_loss_that_lasts_counts` and `short_cuts_far_apart_on_a_quiet_link_do_not_add_up`.

**Cost.** One broken link in 15 minutes on such a path. A throttle that delays packets and drops few looks like a thin line, and is not left.
