# An old build lost a newer field, or gave it to another record

An old build inserted Bob's booking over Ann's, and the new build read that Bob had paid. Every overwrite counted as an edit. A record that left a map in one step and came back in a later one lost the field, since removals were remembered for one turn.

An `insert` is now an edit only if the method has read that entry, and otherwise a removal and a new record. A step may not return a record with unknown fields that it has read or removed.
Such records in a newer build's step results are followed into later steps and calls. A removed record in a message counts as moved.

A method that read Ann's booking and then inserted Bob's still handed on the field. Values can't show which of the two a method meant, and nor can the way that it is written: the manual's own edit builds a new struct from the old one's count.

| Option | Against |
|---|---|
| Refuse every overwrite but through a new `update` method | After a rollback it stops each `get` and `insert`, which is the pattern that the manual advises. |
| See whether a string keeps its address | The allocator reuses addresses, so runs would not replay. Numbers have none. |
| Refuse a record that changes its `id`, or keeps none of its ids and free text | It is kept, but alone it let another record inherit if that shared some text, or had none. |
| **Try the turn again with one field altered, and refuse it unless the difference shows in what it writes** | It was chosen, since it waits wherever it can't tell. Sound methods meet data that was never stored. |

An altered link can close a loop, so a trial may read only twice as many entries as the turn did, and 1,024 more. A loop within one value [has no such bound](trials-took-copies-for-edits.md#a-trial-that-does-not-end).
Adding 1 proved too little: a set of the ids 1 and 2 absorbed the altered id. So each field is tried with two steps.
An altered field can send the method down another branch, so a trial counts only if it changes the same fields, and an integer by the same amount.
A record that looks untouched is tried too, and waits if it proves to be made afresh. That also catches a list that drops an element and gains its like.

A record that copies one field of the old one, and keeps its `id` and some of its text if it has any, counts as an edit. It does just what assigning to the other fields would.

Records also lost fields between roles: an old build stored one from a new build's message or reply, or gave up one in a reply. Those are followed now too. A role's own arguments end with a
carriage return if they have records, since unknown fields in a client's relayed JSON must still be ignored. Blank fields don't count there, or such messages would wait in every rolling upgrade.

Tests: `newer_fields.rs`, `replaced.rs` and `between_builds.rs` in the engine's tests. Costs: more turns wait on an old build, such as one that overwrites all of a record's fields. There, a turn that writes a record with unknown fields runs twice or more. A writing method hashes the key of each record that it reads.
