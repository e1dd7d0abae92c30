# Limiting and revoking a host

A volunteer picked its own sites and weight, an unused invitation could not be taken back, and a host that was being removed went on receiving data.

## The limits

| Where they could be | Verdict |
|---|---|
| In the credentials' file alone | An editor lifts them |
| In the view | `issue` works with no running fabric, and should go on doing so |
| In the certificate, as DNS names | Chosen. They are signed, and the hello does not change |

Members check the site and the date on each link. The peer itself keeps to the size, and does not start if its file and its certificate disagree. A changed program could claim more, which is lying in the protocols.

The date binds only a name that the view does not list, and only on links that it dials. So no wrong clock and no old view parts two members. The authority keeps each host's limits, since a rotation renews every host and would otherwise lift them all.

## Revoking

One edit lists the host, marks its peers down, out and leaving, drops their datagram keys and cancels the moves that need them. No edit brings such a peer up or admits another of that host. Links close when the view is adopted, and the core drops what others still forward.

**Why it is safe.** It changes no quorum and gives up no data. To the slots and to Paxos the peers have died, which may happen at any time. They stay on the roster until the usual removal. Removing them in the same view was not built: slots would name peers that are no members.

What is new is that they can't come back. So the order is refused unless:

1. The other peers that are up are a majority of the roster.
2. Each slot of the host, and each that has ever moved and so may have leftovers there, is complete, lists no loss, and has two holders on other hosts that say that they lack nothing. That is the rule for removing a dead peer, and the same code. Every quorum of three holders includes one of those two, so it covers later writes too.
3. That word was given after the order. Reports count for 7.5 s, and a holder may have died meanwhile. The order has a date on the peer's clock, and its caller asks again until the reports are younger.
4. None of those holders has gone down or restarted since. The edit carries the view of their word and checks this itself, after the other edits of its change. So two hosts can't be revoked on each other's word.

It can't know of rot that nobody has found yet. Only the removal waits for the holders to read their copies, which may take hours, and a host that does harm can't be left in so long. It is also stricter than it must be: one holder that is down stops the revocation of every host that shares a slot with it. An abusive host must not be able to hide behind that, so `--accept-data-loss` waives all but the first condition. Slots then wait as they do for any dead holders.
