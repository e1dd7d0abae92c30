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
to shrink on purpose.

The check was first made where the order is taken, so that the sweep could still shrink fabrics to one peer. That
was a mistake. The sweep then took a slot with two holders for a normal end, and a live run of three peers found what it
could not: two peers were back from past the grace time and took no slots yet, a third was removed, and the target had
one peer. Slots dropped the leaver with nobody in its place, or stalled on a holder that was not leaving.

A check that no move sheds a running holder failed 60 of the first 1,897 seeds. Most were leaves that the live guard would
have refused. It also showed a case that needs no removal: a peer is drained, and then one of its three heirs goes out.

| Fix | Why not |
|---|---|
| Refuse the order while heirs are unsettled | An heir can go out after the order. |
| Drop no holder while a member is up and out | The removal waits up to 640 s, and a dead heir still costs the drained peer's copy. |
| Peers that are up stand in, whenever fewer than three take slots | Chosen. The target is short only when nobody could fill it, so no step needs a rule of its own. |

The refusal is now a rule of the view, so two removals in one view can't both pass it.

## Messages after a loss

A receiver refused any letter whose number left a gap. But a letter leaves only after the one before it was taken, so
nothing ever fills a gap. A receiver that lost letters to `declare-lost` refused that sender for ever, and the sender's
outbox would fill until it refused its own clients. `messages_go_on_after_their_receiver_has_lost_some` failed so.
The rule is gone, and a gap is logged. A deposed owner can see a gap too, but it commits nothing.

In the other direction, a sender that lost turns used their numbers again, and the receiver took those letters for
repeats. Outside effects were dropped alike, and a late reply could reach another call.

| Cure | Judgement, by argument |
|---|---|
| Send the generation that made each effect beside its number | A third column in every user's `FenceRecord`, and new records on disk and wire |
| Start each generation's numbers afresh, above the old ones | No new field, but nobody can see that the last effects of a generation went missing |
| Put the owner's view in a number's upper half, and go on counting in the lower | Chosen. No new field, gaps still show, and a loss always takes a view. Numbers take five bytes more. |

In the engine's test, 6 of 6 messages now arrive, where 4 did.

## The rules in detail

- A voter may be declared lost. While the lost peer stays down, the votes of all the others are then always enough.
