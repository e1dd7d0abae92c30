# A lost chunk that was stored again could be freed under a live pin

**Found by** two independent tests, of the store and of the operator's tools.

**How it showed.** A chunk under the pin `release` rotted on all three holders. It was stored again under a second pin, and read back. A drop of that pin within a second freed it. With `accept-loss --all` in that second, it never got `release` back, and a much later drop freed it under `healthy`.

**Cause.** Holders forget a name once the view lists it as lost, so only the list had the old pins. A poll gave them back each second, after the write was acknowledged. Freeing did not look at the list, and accepting a loss deleted the entry.

**Fix.** The store is told the list, and counts a listed pin as the name's own.

| Where a name's pins decide | Now |
|---|---|
| A write or a `keep` is acknowledged | Only once the listed pins are durable too |
| Freeing | Keeps a body while a listed pin is live |
| A handover forgets a leftover with no live pin | Counts listed pins, and offers them |
| An entry leaves the list | A holder that has the name keeps the pins until it has recorded them |

The poll stays for a body that came before its holder had the view with the loss.

**Tests.** `a_chunk_that_is_stored_again_has_its_pins_when_that_is_acknowledged` fails without the fix. `a_chunk_that_came_before_its_loss_was_known_is_kept_by_its_listed_pins` covers the other three rows.

**Cost.** One more sync for the write of a listed chunk, and a copy of the list in each peer's memory.

**Not chosen.** Adding the pins to the request where it arrives would have passed both scripts, but not helped a holder whose view is behind.
