# Calls overtook an `on_start` that had to wait

A turn that would lose a newer build's field waits. For a call, a message or a timer, somebody tries it again. Nobody does for `on_start`: the refusal was logged like the method's own error, and the role went on.
After a rollback, a role whose `on_start` makes a new record for each start answered from the last owner's, and set none of that method's timers. No single build gives those answers, and `status` said `healthy`.
The same held before if `on_start` could not read a map's entry. It was found by asking, for each thing that begins a turn, who repeats it.

| Option | Why not |
|---|---|
| Only name the role in `status` | The answers are still wrong |
| Try `on_start` again on a timer | The same build refuses again, and calls overtake it meanwhile |
| Refuse as after a failed migration | That is told from the stored version, which is right here. A record of its own would cost every turn a lookup |
| **Halt the role until its next start** | Chosen |

The cause follows the lifecycle's record, which each turn reads anyway, and is treated as a suspension: calls and reads are refused, messages and timers wait, and `status` says `blocked`. Each start clears it and runs `on_start` again, so a newer owner needs no order.
An `on_start` that is set aside halts nothing, since the role's other methods are meant to go on. Nor does its own error.

Tests: `starts.rs` in the engine's tests.
