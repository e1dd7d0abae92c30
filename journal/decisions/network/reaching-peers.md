# Reaching a peer: a link of its own, or a door into its site

## The problem

A first request on a link costs three round trips. A lightly loaded caller of a large fabric seldom
asks one peer twice, so that was its p99: 301 ms at 4,000 peers and a tenth of the full load, where a
caller with open links has 150.

## Options

A *door* is a peer of the target's site to which the caller already has a link. It passes the request
on and the answer back, and decides nothing. Commit `9d98f1f` has four variants, chosen by
`experiment` in a scenario's `[sim]` table.

`cold-links.toml`, simulated, seed 1: 1,000 peers, and 20 clients with 40 requests a second each.

| Variant | Chunk read p99 | Chunk write p99 | Role read p99 | Role write p50 / p99 | Links dialled | Peers' CPU |
|---|---|---|---|---|---|---|
| Direct links only | 222 ms | 326 ms | 350 ms | 99 / 355 ms | 17,918 | 13.0 s |
| `hop-and-dial`: a door while each link opens | 109 ms | 156 ms | 244 ms | 92 / 223 ms | 17,741 | 13.2 s |
| **`hop`: a link at the third use in 10 s** | 109 ms | 156 ms | 245 ms | 105 / 221 ms | 5,127 | 13.7 s |
| `hop-only` | 110 ms | 156 ms | 245 ms | 109 / 223 ms | 3,409 | 13.8 s |

Bytes between sites were within 2% of each other. The simulator charges no CPU for a handshake and
does not bound a pool, and both flatter the first two rows: they end with nearly every client linked
to every peer, which a pool of 512 can't hold.

The third variant stayed. It has the tail of the second for under a third of the dials, and unlike
the last it takes a busy caller's traffic off the doors. A call now also counts as a use of the
role's replicas, so that they can hand replies over, which brings the dials to 6,921. At 4,000 peers
the calm p99 fell from 301 to 211 ms.

## What it costs

A door is one more process that may pause. Only a first request goes through one, and a door that
owes an answer is passed over. With 600 peers:

| Fault | Figure | Direct | Doors |
|---|---|---|---|
| A site loses power | Longest role gap | 771 ms | 770 ms |
| | `storm_p99_ms` | 267 ms | 193 ms |
| A fifth of the peers pause | Chunk read p99 | 1,185 ms | 1,402 ms |
| | Role write p99 | 3,113 ms | 3,132 ms |

The chunk reads of both were spoilt by a fault in hedging that this run exposed (see
[overload](overload.md)). With doors they are now at 207 ms.

The guess was that doors would reach the 150 ms of open links. Writes stay near 200 ms, because a
replica has no link on which to [hand the reply over](../roles/reply-handover.md). That would need a door in
the replica's site that knows the caller. A gateway also learns its doors only from its own requests,
though its peer has standing links into most sites.

Messages, bytes and CPU are totals of the whole run, founding and heartbeats included.

## The rules in detail

- A peer may be behind NAT. It finds that out by asking peers of other sites to dial it, and then keeps links to two nearby *relays*. Gossip tells everyone which those are. It answers a relayed frame by dialling the sender, and that link then serves both ways. An idle link carries a packet every 10 s, so that no NAT forgets it.
