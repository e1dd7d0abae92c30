# Chunks that an async method read passed the memory budget

One call read 96 chunks of 4 MiB, and its holders took 412 MiB under a budget of 51. Each chunk stays in the call's journal, and the owner checked only calls and timers against the budget.

The engine now knows when a holder is short, and treats the role as full. A chunk that has no room is dropped and read again later, behind the queue's other chunks, whose writes may be what fills the role.
Waiting alone would deadlock a call that holds the memory itself, so one with over 64 KiB in its journal gets the error. A turn of a call may still add 4 KiB, so that it can end.

A call could still deadlock: its chunks filled the budget, and the role that it called could not grow. An error would not do, since the message may yet be taken. So up to a quarter of the budget
and two chunks of what calls hold count only against further results. A replica in that state answers `Crowded`, under rules 3. [A credit](many-readers-passed-a-replicas-budget.md) keeps many calls that read at once from overshooting that.

Test: `a_chunk_waits_for_memory_unless_its_call_holds_some` in the engine's tests, and `memory.rs` in the peer's wire tests. Cost: such a call can fail because other roles took the memory, and roles can take that much more.
