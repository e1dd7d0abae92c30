# An old build lost a newer field, or gave it to another record

An old build inserted Bob's booking over Ann's, and the new build read that Bob had paid. Every overwrite counted as an edit. A record that left a map in one step and came back in a later one lost the field, since removals were remembered for one turn.

An `insert` is now an edit only if the method has read that entry, and otherwise a removal and a new record. A step may not return a record with unknown fields that it has read or removed.
Such records in a newer build's step results are followed into later steps and calls. A removed record in a message counts as moved.

A method that read Ann's booking and then inserted Bob's still handed on the field. Values can't show which of the two a method meant, so there were three choices.

| Option | Against |
|---|---|
| Refuse every overwrite but through a new `update` method | After a rollback it stops each `get` and `insert`, which is the pattern that the manual advises. |
| Run the turn again on altered entries, and see whether what it writes depends on them | Sound methods would meet data that was never stored. One altered link makes a loop endless, and the method is set aside. |
| **Refuse a record that keeps none of its ids and free text** | It was chosen. An edit of a record's only string waits, and another record that shares one, or has none, still inherits. |

Records also lost fields between roles: an old build stored one from a new build's message or reply, or gave up one in a reply. Those are followed now too. A role's own arguments end with a
carriage return if they have records, since unknown fields in a client's relayed JSON must still be ignored. Blank fields don't count there, or such messages would wait in every rolling upgrade.

Tests: `newer_fields.rs`, `replaced.rs` and `between_builds.rs` in the engine's tests. Costs: more turns wait on an old build, and a writing method hashes the key of each record that it reads.
