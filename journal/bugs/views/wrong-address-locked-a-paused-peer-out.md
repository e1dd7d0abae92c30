# A wrong address locked a paused peer out

**How it showed.** An independent tester on live peers restarted a peer with a running one's `--advertise`, and paused that one for 3 s. It was marked down, and stayed so until the address was corrected, in 12 of 12 runs on three peers. Nothing was lost.
That came with [the fix for absent peers' addresses](absent-peers-kept-their-addresses.md). The second release does the same with five peers and a pause of 7 s.

**Cause.** A link takes a caller's word for its address, as it must behind NAT. So the claimant answered the proposer's check over a link that it had dialled itself. Once it was up, every member refused the links of the peer that really listened there.

**Fix.** While the view lists another member at its address, a peer connects to that address and looks at the certificate, once a second until it finds its own.
It does not ask to be admitted before the first result, or while the other answers. If the other goes on answering it exits. If it has been admitted, it first has a view show its stop.

**Tests.** `a_peer_that_was_admitted_at_a_paused_peers_address_gives_it_back` on live peers, and `a_peer_with_a_paused_peers_address_exits_and_leaves_that_one_up`.

**Cost.** A start at a member's address waits for one handshake with itself, or for up to 5 s if a router drops that. After a pause of over 5 s, the paused peer was ready again within about a second, in 8 of 8 runs. No format or message changes.

**Limit.** The claimant must run this build, and be able to reach the address.

**Wrong first versions.** One exited at once. Under a supervisor, its next process disturbed the links of the two that had to convict it, for 27 s in one run.
One stopped two peers that advertised each other's addresses, which had served before. A member that is known to advertise another address no longer counts: `two_peers_that_advertise_each_others_addresses_both_serve`.
An independent tester on live peers found that one of the two still exits, in 7 of 11 runs, if they start 3 s apart. If both stay, commands can't inspect them, since each is reached in the other's place. Both addresses are wrong, so that was left.

**Option that lost.** Believing the claimant only on a link that the proposer has dialled. A pause that is long enough for a conviction would still end in the lock-out.
