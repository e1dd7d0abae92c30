# A removal cut off transfers that moved

**How it showed.** An independent tester on live peers saw an upload and a download break when `selvedge remove` took their gateway out. It happened whenever a transfer outlasted the peer's slots.

**Cause.** The proposer removed a leaving peer as soon as it held no slot. A removed peer loses its links, so it could not have finished a file by staying longer.

**Fix.** The removal waits, and not just the process. A peer is *parting* when it is to leave, holds nothing, and could be removed now.
Its gateway then answers 503 to `/readyz` and to new requests for chunks, files and roles. It cuts off those that stall as [a stop](stop-cut-moving-transfers.md) does, and tells the proposer five times a second while any is left.
The proposer removes a parting peer that is up after 2 s without that word. One that is down goes at once, as before. The gateway stays open, since the order can still be reversed.

**Tests.** In `stops`: `a_removal_waits_for_transfers_that_move_and_begins_no_other` and `a_peer_serves_again_if_its_removal_is_reversed_while_that_waits_for_a_transfer`. The planner's is `a_leaver_stays_while_it_is_up_and_says_that_it_still_serves`.
In the tester's live case, both transfers now finish, after `remove` and after SIGUSR2.
Simulated peers have no gateway and do not wait, so the scenarios that aim a fault at a removal still hit it. One sweep of 300 seeds with the wait held.

**Cost.** Removing a peer that runs takes 2 s more, and as long as its slowest transfer. Stopping it, with a second signal, ends that wait. There is one new message, and no format changed.

**Limits.** A proposer of an older build does not know the message, warns of it, and removes the peer at once. A peer that can't reach the proposer for 2 s is removed too.

**Set aside.** Going on as a native client after the removal needs a token, and a peer has only their digests.
