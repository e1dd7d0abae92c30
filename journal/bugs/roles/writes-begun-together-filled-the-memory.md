# Writes that were begun together filled the memory

**Found by** an independent test of the fix for a call's own replies.

**How it showed.** An async call began 200 writes with replies of 70 KB. It took them far past the memory budget, and its next message waited for room that only its own end would free.

**Cause.** A call was told of the shortage only when it began an operation. A write's reply must be taken, since an error would say that the write was not done.

**Fix.** While a role has no room, its owner marks the requests of calls with large journals as it sends them. The receiver undoes such a method if its reply is over 4 KiB, and answers with `TooLarge`. Only the receiver can: after a failover, the sender does not know which requests were taken.

**Cost.** Such a call gets that error also when other roles have filled the memory, as its steps do.

**Still open.** An async receiver has committed steps before it has a reply, so it can't be undone.

**Test.** `writes_that_were_begun_together_are_undone_once_their_replies_fill_the_memory`, which also counts that each error left nothing done.

**A regression.** An independent test of this fix saw a lone refund undone, even after room was back. Now only a request that was begun together with two others is marked, and only in the copy that is sent (`a_write_that_was_begun_alone_waits_for_room`).

**That mend failed both ways,** as a later independent test of the core found. It looked for three calls that were adjacent in the journal.

- Three refunds side by side, or two with timeouts, were undone when another role filled the memory. Requests are now marked only while async calls hold an eighth of the budget, or 4 MiB in that role (`a_few_writes_side_by_side_wait_for_the_room_that_another_role_has_taken`).
- A step before each call hid a fan-out, which then waited for itself. The call's open effects are now counted, wherever they began (`writes_with_steps_between_them_do_not_wait_for_their_own_replies`).
- Marks began only once the called roles could not grow either, so the call's next small message waited for good. They now begin when its reads would be stopped.

On peers of 128 MiB, a fan-out now gets 56 replies of 500 KB before its writes are undone, where it got 84. Three large refunds can still be undone while other calls' results fill the memory.

**The marks copied the role.** The same test saw an owner pass `--memory-mib` by 40%, and stall for seconds. While room was short, each send cloned the whole state to look at its calls. It is now borrowed. In that test's script the owner peaked at 1,438 MiB, and now at 773. `a_full_role_is_not_copied_for_each_message_that_it_sends` counts its own thread's allocations.

**Also open.** A test of that fix wrote to 200 different roles at once. All requests leave before any reply is held, so none is marked, and those that are then refused for room wait. Nor are writes marked that go two at a time. A receiver could take a marked request that finds no room, and answer it with an error. That was [built later](calls-waited-for-room-that-they-held.md).
