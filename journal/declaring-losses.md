# What an operator's orders give up

The sweep's operator only ever names the one peer that is really gone, so it can't find an order
that gives up too much. Reading the rules did. Each schedule below failed as a test before its fix:
`model/losses.rs` and `tests/wire/healing.rs` in `core/peer`.

| Schedule | Cause | Fix |
|---|---|---|
| A and C have a write. A is down, C is wiped, and B or C is declared lost. | The order covered every holder that was silent. | It applies only once each holder is up or named. |
| A is declared lost while it runs, stores a write with C, and goes down. C is wiped. | The mark stayed until A next came up, which could be months. | It ends when A goes down. |
| In an incomplete slot, A and D have a write. A is down and D is wiped. The last missing holder is declared lost. | D had become trusted from whoever was up, since an incomplete slot certifies nothing. The order made that trust count. | Such pooling is enough for a move, but earns no trust. |
| Two holders are replaced during a cut. It heals, and their proof of contact comes before the views. | A 404 needed contact, but not the majority's view. | A proof names the newest view among those counted, and a holder that is behind denies nothing. |

## Should `declare-lost` refuse a healthy peer?

No. The peer that a slot waits for is often running, with an empty disk. And when views are stuck, a
dead peer is still listed as up. So the view can't tell a wrong order from a needed one. Asking the
holders whether they wait would race with their levelling. With the fixes above, the order for a peer
that nothing waits for only makes its slots' roles activate again.

The price: a dead peer that is declared lost one view before it is marked down must be named again.

## Should `remove` go below three peers?

Not for a running peer. Refusing always would strand a fabric of three with one dead, because two of
three can admit no joiner. So a peer that is down can be removed, and stopping it first is also how
to shrink on purpose. The check is made where the order is taken, not in the view's rules, so that the
sweep still shrinks fabrics to one peer. Two removals given within one view can both pass it.
