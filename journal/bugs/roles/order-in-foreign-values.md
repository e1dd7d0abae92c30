# Order in foreign values counted where it should not, and not where it should

**Found by** [an independent test of roles](../../reviews/roles-tried-with-two-builds.md#finds), with two builds of one program.

| How it showed | Cause |
|---|---|
| After a rollback, a turn that only counted sorted a list that it read as a `BTreeSet` | `loss.rs` ignored the order of every array |
| A type that writes a hash set as one string could not be stored or read | Strings were compared by their text |
| An async call was parked by a client's UUID in capitals, read from a `list` | An untyped call's reply had to be spelled exactly |

**Fix.** Order counts unless the type has none. It has none if it writes a hash set, or if the same JSON, read again up to 64 times, is written in another order. Only then may a string's characters be in another order too. An untyped call's reply is spelled as freely as its argument.

**Cost.** A crate that turns a list or a hash set into a sorted set has changed its spelling, so turns wait until a migration rewrites the values. So may a type that hides a hash set with a fixed hasher.

**Still open.** One hash set frees the order of all arrays in its foreign value, so a list that an old build reads as one is still reordered. An unknown field that is `null` is still dropped: refusing it would make a rollback wait for each new `Option`. A timer with another spelling still waits, since nothing tells that from a catch-all variant. Keeping the stored text of an unchanged value would mend all three.

**Tests.** `rollbacks.rs` and `spellings.rs` in the engine's tests, which also have an expected failure for each open case.
