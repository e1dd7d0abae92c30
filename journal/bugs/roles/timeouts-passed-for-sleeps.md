# Timeouts deadlocked a cycle of roles

**Found by** an independent test of the core. A role had 68,000 async jobs, each of which called a worker under `timeout`, and the worker called back. Nothing moved until all of them had timed out.

**Cause.** A role that is [full of sleeping calls](../../decisions/roles/cycles-of-full-roles.md) puts messages off, since a sleep ends without them. It counted timers to find its sleepers, and a timeout's alarm is a timer. But that call waits for the very message that is put off.

**Fix.** The role takes one call off its count of sleepers for each result that it awaits. From 256 results on it stops counting, and puts no message off.

**Not chosen.** An exact count needs a new field in every stored role, or a scan for each message. Putting nothing off while any result is awaited would let one slow call lift the limit.

**Test.** `calls_with_timeouts_are_no_sleepers_and_finish_in_a_cycle`, which failed before the fix.

**Cost.** A role with 65,536 calls and timers reads up to 256 keys for each message that begins another. While it awaits 256 results or more, only its size limits its sleepers.

**Left.** The same test showed that the alarm of a timeout whose work has ended stays armed until its call ends, and so counts towards the role's timers. Disarming it must act once and not on each replay, which needs a new kind of step; that was not tried. It was [mended later](ended-timeouts-kept-their-timers.md), without one.
