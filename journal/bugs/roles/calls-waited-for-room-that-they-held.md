# Async calls waited for the room that they held

**How it showed.** Two expected failures, left from [an earlier fix](writes-begun-together-filled-the-memory.md): a call wrote to 200 roles at once, or began 200 async calls. Their replies filled the memory, the remaining messages were refused, and only the call's end would have made room.

There were six waits, each hidden behind the one before.

| What waited | Now |
|---|---|
| A marked request, at a receiver that could not grow or be created | It may create its receiver. A method that adds up to 4 KiB runs, and any other is undone with `TooLarge`. An async one is not begun, since its reply could not be turned down. |
| A lone request, such as a refund | It gets a mark of its own, so a small method runs. A large one still waits, unless the call holds over 8 MiB or has been refused twice. |
| An async method's reply, at the caller | A large call takes it, as it does a plain method's. It only moves from one role's outbox to another's journal. |
| The turn that records a large reply | It was parked, with the reply in its timer, which saved nothing. The reply, errors and small steps no longer count against the turn. |
| The refund after an error | It was "the next call after a large reply", and so was refused itself. A call that has just been given `TooLarge` is not told again. |
| Writes to many roles, one or two at a time | Each role kept its reply for good. A caller with no room now releases it, as a deleted one does. |

**Wrong guesses.** The failed refund was first blamed on the 199 calls before it, which used up the turn's 4 KiB. That was real, but mending it changed nothing in the test.
Writes that go two at a time were expected to end once the kept replies were gone. They stopped at the 15th role, where all others had 155 bytes. A role's log keeps records of up to half its size, and those don't count as held by calls. So on a small budget a call stops others long before it holds 8 MiB, and the rule about two refusals was added.
Counting the replies that came after a request began, to tell whether it was one of many, was tried and is replaced by that rule.

**Cost.** While calls crowd the memory, each of a large call's 2,048 steps may add 4 KiB past the budget, here or in a role that it calls. A refund that writes more than that gets `TooLarge` in more cases than before. The 200 writes took up to 80 s to end in a full memory.

**Left.** A call that has heeded every error can still wait with one or two large writes, where other calls hold the room. It goes on when they end.

**Tests.** `async_calls_that_were_begun_together_do_not_wait_for_the_room_that_their_replies_take`, `writes_to_many_roles_do_not_wait_for_the_room_that_their_replies_take` and `a_lone_write_does_not_wait_for_the_room_that_its_call_holds`, in `peer/tests/wire/memory.rs`.
