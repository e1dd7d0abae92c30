# An old build rewrote what it could not understand

**Found by** an independent test of roles, with two builds of one program, and a test of the native client.

| How it showed | Cause |
|---|---|
| After a rollback, a turn that only counted turned a stored `Wallet` into another crate's catch-all variant | `whole` compared only fields' names, and only in text with a `{` |
| A message was dropped when its method wrapped a newer record in `Foreign<Vec<_>>` | The failure to read it back counted as the method's own |
| An entry with a new variant that has no fields was overwritten | `store_entry` read the old value only if it had a `{` |
| With `removed = "fax"`, a scan took 11 times as long and restarted its peer | Each such record was written twice and followed, though nothing is owed for it |
| A native client got 2^64+1 as a float | Replies were parsed with no check |

**Fix.** Each foreign value is written again as it is read, and `loss.rs` compares the two texts by value: order does not count, numbers are compared as exact decimals, and the type may add fields. JSON that a program wrote must come back with every value. A client's, a resource's or an untyped call's needs only its fields, so they may still write a UUID in capitals. serde can't pass that choice down, so a thread-local does. An async call's argument is exact, since the build that began it wrote it again.

A value that does not read back, and has a record with unknown fields, makes its turn wait wherever it is written. A record with only removed fields gets one shared origin and is not followed. A reply's type need not be `Serialize`, so it can't be written to compare: `rounding.rs` wraps the parser instead, and only if the reply has such an integer.

**Cost.** One more write for each foreign value that is read. Nothing tells a new spelling from a loss, so a crate that changes its spelling now makes turns wait until a migration rewrites the values. A list that an old build reads as a set may still be put in another order.

**Tests.** `rollbacks.rs` in the engine's tests: 600 seeds over six pairs of types, in a field, a tagged enum, a map, a timer, a message and an async call's argument, and one test for each other row.
