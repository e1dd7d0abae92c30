# Removal shut out an only copy

## The problem

A peer that was down at the order was removed as soon as no slot named it, and one that had been out for 7 days was forgotten in the same way. Both rested on the inference that [handovers](../../decisions/placement/handing-over-before-deleting.md) had replaced: whatever ended its part had left its data elsewhere. Two tests of whole peers failed on that rule, each by a removal of the only disk with an acknowledged chunk:

- A holder died and was replaced. Every later copy rotted, and the chunk was listed as lost.
- A holder that was declared lost came back with a chunk that no holder had ever had, and died before they could fetch it. Its return had ended the order.

The second leaves no trace in any slot, so it takes a second rule.

A running leaver had a smaller gap. Its word that it had no leftovers could arrive after it had held slots again. A planner now refuses a word from before the last view in which it saw the peer with a slot. A new proposer has not seen those views, so a word that is delayed across a change of proposer too still counts.

## Options

Only the last two were built.

| Option | Outcome |
|---|---|
| Always ask for `declare-lost` | Safe, but operators would learn to give data up by habit |
| Apply the old check for sole holders to every dead peer | It misses both schedules. It also never ends after a refill, unless the slot moves again |
| Judge slots by the view alone | A view does not show that holders are blank and stuck, or lack bodies |
| List each peer's leftovers in views | Every move would cost more edits, and a dead peer would still have leftovers of all its slots |
| Let a returning peer report that it has leftovers | It can die before a view has the report |
| Take the holders' word from the health summaries | Chosen. The proposer has them already, so an ordinary removal takes no more messages |
| Mark the peer in the very edit that ends its loss, until it says that it has no leftovers | Chosen. It costs one more view after such a return |

## What it costs, and what stays

- No view says who once held a slot, and summaries name peers, not slots. So trouble in any slot that has ever moved holds up every dead peer's removal, until it is mended or that peer is declared lost. The dead peer's slots move meanwhile.
- A running peer that is declared lost and then stopped needs the order again before it can be removed, since stopping ends the order.
- Damage that no holder has found yet, or found in the last seconds, holds nothing up. Nor would it have kept a running peer from deleting its leftovers.
- Once every holder of a slot has been declared lost, the slot counts as whole. A dead former holder can then be removed with its older copies.
- Starting an empty folder under a peer's name shuts nothing out: a test starts the old folder again, and it hands its chunk over.
- No bug is planted. The simulator removes only peers that never start again, so its checks could not tell the difference.
