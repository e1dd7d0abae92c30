# An old build lost a newer field, or gave it to another record

An old build inserted Bob's booking over Ann's, and the new build read that Bob had paid. Every overwrite counted as an edit. A record that left a map in one step and came back in a later one lost the field, since removals were remembered for one turn.

An `insert` is now an edit only if the method has read that entry, and otherwise a removal and a new record. A step may not return a record with unknown fields that it has read or removed.
Such records in a newer build's step results are followed into later steps and calls. A removed record in a message counts as moved.

Refusing every overwrite was the other option. It would stop each `get` and `insert` during a rollback, which is the pattern that the manual advises.
So a method that reads an entry and then inserts an unrelated record still hands on the field: nothing tells that from a counter's edit.

Tests: `newer_fields.rs` in the engine's tests. Costs: more turns wait on an old build, and a writing method hashes the key of each record that it reads.
