# Chunks that an async method read passed the memory budget

One call read 96 chunks of 4 MiB, and its holders took 412 MiB under a budget of 51. Each chunk stays in the call's journal, and the owner checked only calls and timers against the budget.

The engine now knows when a holder is short, and treats the role as full. A chunk that has no room is dropped and read again later, behind the queue's other chunks, whose writes may be what fills the role.
Waiting alone would deadlock a call that holds the memory itself, so one with over 64 KiB in its journal gets the error. A turn of a call may still add 4 KiB, so that it can end.

Test: `a_chunk_waits_for_memory_unless_its_call_holds_some` in the engine's tests, and `memory.rs` in the peer's wire tests. Cost: such a call can fail because other roles took the memory.
