# Order in foreign values counted where it should not, and not where it should

**Found by** [an independent test of roles](../../reviews/roles-tried-with-two-builds.md#finds), with two builds of one program.

| How it showed | Cause |
|---|---|
| After a rollback, a turn that only counted sorted a list that it read as a `BTreeSet` | `loss.rs` ignored the order of every array |
| A type that writes a hash set as one string could not be stored or read | Strings were compared by their text |
| An async call was parked by a client's UUID in capitals, read from a `list` | An untyped call's reply had to be spelled exactly |

**Fix.** Order counts unless the type has none. It has none if it writes a hash set, or if the same JSON, read again up to 64 times, is written in another order. Only then may a string's characters be in another order too. An untyped call's reply is spelled as freely as its argument.

**Cost.** A crate that turns a list or a hash set into a sorted set has changed its spelling, so turns wait until a migration rewrites the values. So may a type that hides a hash set with a fixed hasher.

## Keeping the text

That left two losses. One hash set freed the order of all arrays in its foreign value, so a list that an old build reads as one was still reordered. And an unknown field that is `null` was dropped.

**Fix.** A turn notes each foreign value that it would write in another order or without a `null`, with its parts (`texts.rs`). What it writes is matched with the value that it replaces: fields by name, elements by their content, and changed elements by their order (`likeness.rs`). Each unchanged part gets its stored text, also within a foreign value that has changed. One that has moved, as from an argument into a map, is found by its value. The result must read back as the same value. Only the owner does this, and replicas take its writes, so logs replay as before.

A `null` is unknown if the type takes an odd value in that place and writes none. It stays only in its place. A turn waits if it moves, copies or changes such a value, builds another of that type, or has also read an equal one without the field.

| Other idea | Why not |
|---|---|
| Wait for every list that is not in a hash set's sorted order | The last release wrote hash sets in any order, so its data would wait for good |
| Refuse every unknown `null` | A rollback past any new `Option` would refuse even reads |
| Follow a `null` by value, as an order is | A client's equal value would get a field that it never had |
| Let a value's source win over its place | A seeded test found a value that had changed into its neighbour's equal, and got that one's order |

**Cost.** A turn sets two thread-local cells, and hashes each foreign object that it reads. This was not timed. One that has met such a text reads back each value that it writes twice more. A migration keeps no text, so it is the way to drop such a field.

## Still open

A program's values have no identity. If a turn has read two sets that are equal but stored in two orders, and writes one in a new place, nothing tells which it was. It gets the order of the one read last. Waiting would stop sound programs on the last release's data, where equal sets in two orders are usual. Following the enclosing record would mend most cases, and was not tried.

For the same reason, a turn that puts an equal value of its own making in a value's place keeps the stored text. A set that the turn adds to is written in sorted order, and so is one that moves after 16 MiB of others have been read.

**Tests.** `rollbacks.rs`, `kept_texts.rs` and `spellings.rs` in the engine's tests. `kept_texts.rs` holds drawn work under the old build to what the new build makes of it, and has the expected failure.
