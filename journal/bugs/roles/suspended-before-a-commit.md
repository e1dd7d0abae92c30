# "Suspended" came from a turn that never committed

A lone owner took `$suspend`, which could not commit, and told the next caller that an operator was needed. Refusals went past the output gate, though they are read from the same state as replies.

Every refusal of a turn but "busy" now gets a record, and waits for its commit. If the owner steps down first, the caller is sent on to the next, and still knows that nothing ran.

Test: `refusals.rs` in the peer's wire tests. Cost: such a refusal takes a round trip and an empty record.
