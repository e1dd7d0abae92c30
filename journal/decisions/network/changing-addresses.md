# Addresses that change

## The problem

Only a view could change a member's address, and votes were gathered at the addresses of the view before. A restarted peer's vote is doubted, so after
an orderly stop of five peers, two new addresses were enough to stop every role for good. A peer that gave another's address took over that one's links.

## Options

Only the last was built. The others were ruled out by reading the code.

| Option | Why not |
|---|---|
| Links by name, with addresses only in the link layer | The cleanest, and it would let two homes share a LAN address. But a seed, a joiner and a refused dial have only an address, so every protocol would need both kinds of endpoint. |
| Translate addresses below all protocols | When two peers swap addresses, a frame for "the member listed at X" can't be told from an answer to "whoever wrote from X". |
| A running peer that moves starts a new incarnation | Its disk would be doubted, and its roles would fail over, though nothing was lost. |
| **Only membership knows of moves, by member id, until a view lists them** | |

A mover gossips its address with an age, so no clocks or counters are compared, and an entry that is not repeated ends after 30 s.
Calls to vote go to both the old address and the new one. Otherwise a second copy of a peer would take the first one's vote away.
Two copies that both vote are what the [doubted-vote rule](../views/view-agreement.md) was checked against.

That was not enough. With new addresses forced into 600 sweep seeds, six failed, and all in one way: a peer was gone for good, so the view waited for an operator,
whose order went to the old addresses. So did every chunk read. Now a peer without a majority gives its list to its path table and to clients, and requests follow it.
A request always goes to a member and its answer comes from one, so that much translation is not ambiguous.

## Two peers at one address

The proposer lists no peer as up where another is. That alone does not protect the first, since links are found by address. So links refuse such a peer too,
but only while they have a majority. Without one, nobody can be marked down, and peers that swapped addresses in a power cut would refuse each other for ever.
The simulator gives no address to two machines, so only `crates/selvedge/tests/addresses.rs` covers this.

## Measured

Peers on one loaded machine were stopped in order and started again. All 30 roles and 30 chunks were served in each case.

| Moved | Ready after |
|---|---|
| 2 of 5 | 0.4 s |
| 3 of 5 | 1.8 s |
| 3 of 3 | 1.1 s |

In the simulator, one running peer of 20 that moves costs one view, no generation change and no failed request.

## The rules in detail

- A peer without a majority looks its seeds up every 5 s, and tries each one's IPv4 and IPv6 addresses.
- While no view can be decided, as when a third peer is gone, requests follow the gossip too. So `selvedge status` names the peers whose new addresses wait for a view, and `declare-lost` reaches them.
