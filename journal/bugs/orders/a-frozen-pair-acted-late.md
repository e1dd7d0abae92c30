# A frozen pair acted late

**Found by** [an independent test of the fixes](../../reviews/stamps-mirrors-and-tokens-were-tried.md).

**How it showed.** Two machines of five were frozen with their clocks for 20 s, and woke behind a cut. Of 48 stamped changes that had waited in one's socket, 13 made a dataset public. Of 48 deletions of roles, 19 acted.

**Cause.** The two were a quorum of those slots, and may [write for 3 s](../views/a-minority-went-on-acting.md#what-no-protocol-can-do-cheaply). For datasets the bug was new: [the catalog's clock](../datasets/commits-waited-for-confirmations.md) had replaced a confirmation, and it had stood still too. A stamped call had never been confirmed.

**Fix.** The witnesses are now most of the roster. The gateway asks them for their clocks, which takes one round trip and has no ration. If each has counted under 0.5 s more than the gateway since a confirmed reading, no time is missing. Otherwise the view is confirmed. Stamped calls do the same.

At most 15 others are asked. In a larger fabric they are no majority, so each request is confirmed once, and they only vouch for its wait in a dataset's line.

| Stamped changes a second from one sender, in debug builds on busy cores, once each | Settings | Calls |
|---|---|---|
| 5 peers, before | 260 | 361 |
| 5 peers | 185 | 252 |
| 18 peers | 5 | 4 |

Changes that are sent at once share a confirmation. Those with a revision and no stamp need none.

**Not chosen.** Letting 15 speak for any roster, which would weaken the promise.

**What stays.** Some check must be the last. A freeze of a slot's quorum just after it, with a cut, still delays that one change. This was reasoned, and not shown.

**Tests.** `test_a_minority_makes_no_stamped_change`, and `witnesses.rs` in the gateway.
