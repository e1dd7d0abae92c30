# Peers stayed out because nobody dialled them

**Found by** an independent test of the network, with real NAT, and by a test of IPv6.

| What showed | Cause | Fix |
|---|---|---|
| The one public host restarted, and was never admitted. The other two were behind one NAT, under two site names | They could dial each other, so each took itself for dialable. Only peers behind NAT dialled members that were down | Every peer does (`nat/fallen.rs`). It is back in 6 to 12 s |
| The public seed moved, its name followed, and it stayed out | Its fellows had a majority, so they neither looked seeds up nor called them | While a member is down, they look up seeds that are not members that are up, and dial those that no view lists |
| Homes never found a relay again, though an open peer ran | The search tried the two nearest sites, which were down. It forgot their silence after 4 s, and its rounds were 5 s apart | A search that has found too little also goes round all other members |
| A client's calls to one home's roles went to another home with the same private address | A dial back counted any connection, so the helper connected to itself. A client kept a link to whoever answered | A dial back checks the certificate. A client closes a link on which another peer answers at a member's address |
| A machine whose IPv6 was dropped in silence stayed out | The other family was dialled only after the first had failed | It is dialled too after 300 ms |
| Beside a peer with only IPv4, a crash cost 5 s | A refusal in the other family never counted | It counts if the link was open until then |

The test's author also proposed that failed dials from one site outweigh a success from another. That was left out: a partial cut would then send a peer's traffic with all sites through relays, and detours already serve such pairs. So the eight hidden peers of the first row still say that they are not behind NAT.

A client must still get a view from a seed whose address another member has inherited. So a link is closed only if the peer that answers does not itself claim that address.

At first every peer began these dials after 5 s. Two simulated tests of hosts that handshakes starve then failed. So among over 32 peers, those that are not behind NAT wait 25 s, and dial nobody while they are late. A version whose timer fired meanwhile, and did nothing, still gave `roles_on_a_saturated_machine_get_owners_in_time` gaps of 24 s against its 22. So the system has little margin there, whatever moves the schedule.

An independent test of the fix found two holes. A service that accepted a dial back in silence made its report too late to count, so the handshake now gets under 3 s. And beside two peers with only IPv4, the third's crash still costs 5 s. Taking its other address from where it calls from was a wrong guess, and is undone. By reading, nobody can dial its IPv6 address back, so it counts as behind NAT, where refusals prove nothing. That stays open.

**Cost.** Each member that is down gets about four more dials every 5 s, and no peer makes more than two. A dial back takes a TLS handshake.

**Not mended.** A probe of a kernel is a bare connection, so another machine with the same address can answer it.

**Tests.** The two in `crates/core/net/src/tests/nat.rs`, `a_connection_to_a_members_address_counts_only_if_that_member_answers`, and `a_twin_is_dialled_beside_a_silent_address_and_its_refusal_shows_a_crash`. All six cases pass on real processes. Looking seeds up has only that check.
