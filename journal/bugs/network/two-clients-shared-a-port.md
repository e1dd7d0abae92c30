# Two clients shared a UDP port

**Found by** CI. `only_so_many_clients_get_a_quic_window_and_the_others_stay_on_tcp` once waited in vain for its 21st client to get QUIC.

**Cause.** A client or a listening peer has three sockets on one UDP port, so it bound each with `SO_REUSEPORT`. Asked for any port, Linux then also hands out one that another process of the same user shares in that way: of 1,000 such sockets, 19 got a port twice. The first owner gets every packet. So the second client heard no datagram, and never got QUIC. A peer that listened on such a port was as deaf, and said nothing.

**Fix.** The first socket is bound alone, and shared only afterwards. A peer whose port is taken now warns that it is reached by TCP alone, as it does for any other owner.

**Tests.** `a_port_that_one_listener_has_is_given_to_no_other` fails without the fix. The test of 36 clients, run six at a time, stuck in 12 of 130 runs without it, and in none of 400 with it.

**Wrong guess.** The machine was crowded, and the log counted 20 broken links, so slowness seemed the cause. Those broke only during the minute's wait, since the test did not run its earlier clients. It now does, and takes a port that is free for UDP too.

**Cost.** None.
