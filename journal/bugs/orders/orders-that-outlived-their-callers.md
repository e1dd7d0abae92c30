# Orders that outlived their callers

**Found by** an independent check of clients' records, on three real peers.

**How it showed.** A pin's drop got 504 while one peer hung and another was dead. Forty seconds later the pin was live, and 20 chunks were acknowledged under it. The hung peer woke, and all 20 gave 404.
A takedown that timed out at the proposer acted when the two other peers restarted, 40 s later.

**Causes.** There were two.

1. Only `declare-lost` had a date. Any other order got its 10 s anew at each peer that read it, however long it had waited in a socket.
2. The proposer offered the order in round 0, with no first phase. Its own vote then bound whichever ballot next found it.

**The fix.** Every order of a person carries its caller's deadline over each link, by the handshake that losses had: the receiver's stamp, plus the time that is left once that has arrived.
A delay can only make the deadline early. No proposer composes a change with an order whose deadline has passed. A role's orders have none, since a role never gives up.

A vote can't be taken back. Say A has voted for the order, B has not, and C is silent. A and C may have chosen it and C may have acted, so A and B must finish it. What can be had is that nobody is told otherwise meanwhile.
So a ballot with such an order always has a first phase, and that call is marked. Who hears it counts as having voted, and confirms no view until the next is decided.
A majority has heard it before the deadline, and any majority that confirms a view after the deadline has one of them in it.

**Wrong guesses.**

- That promises already held up confirmations. Only accepted values did. Counting all promises was dropped unbuilt: a first phase can linger for seconds for joiners, and every 404 would wait for it.
- That acceptors could refuse an expired order. The proposer's own vote came in time, and is enough to bind.
- That two views, one to announce and one to act, would do. The second has the same lone vote.

**Cost.** Three more round trips and one more sync for each order of a person. An order that can't be proposed in 10 s now never acts, where it once acted after its timeout. A step of a peer's wall clock ends the orders that it holds, and their callers ask again.

**What is left.** A machine that is [frozen with all its clocks](frozen-peers-carried-old-orders.md) takes an order that it holds for a young one. `declare-lost` keeps its 70 s, since stuck views may need several.

**Tests.** `crates/core/peer/tests/wire/late_orders.rs` holds each frame of each link in turn, and cuts the proposer off after each of its calls. The planted bugs `order-dated-on-arrival` and `order-skips-promises` bring each cause back.
On live peers, the outside check's `abandoned-order` shows it.
Five tests in `orders.rs` sent or held an undated order, which now only earns a stamp. They send or hold the dated one, and still find their planted bugs.

**A scenario that leaned on the bug.** In `upkeep-feeds-an-overload` the removals acted over 30 s after they were given. With the fix they ended unheard, and four of its eight seeds did not recover in time.
Its operator now repeats them until a view has them, and its faults and checks are as before. Of 48 seeds under `selvedge sim`, these failed:

| Build | Removals | Failed |
|---|---|---|
| `5c587b5d` | Given once | 1 |
| `5c587b5d` | None | 7 |
| With the fix | Given once | 3 |
| With the fix | Repeated | 1 |

So a saturated machine is slow to convict its dead in either build, and that stays open. Not putting an observer's timeouts off for the usual lag did not help: 7 failed.
