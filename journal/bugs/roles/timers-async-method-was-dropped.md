# A timer's async method failed, and was never tried again

A one-off timer's async method awaited a call and returned its error, having taken no step. The work was dropped with a line in the log. An independent tester on live peers found it.
The timer counted as fired once the call had begun, and the call did not know its timer.

The call is now *tied* to the timer for as long as no step has written. If it fails, the timer is set again with its backoff, unless another role or a resource may have acted for it.
Reads, sleeps, chunks, pins and a plain method that failed don't count. An async method that failed does, since its steps may stand, and so does a kind that this build lacks. Cancelling or setting the timer meanwhile ends the tie.

The tie is a record of its own, since an older build could not read a new kind of caller. It has the journal's length, so a call that an older build has advanced is not tried again. [Nor is one](a-cancelled-timer-was-tried-again.md) whose timer such a build may have cancelled.

The same tester saw an async method pass on a callee's error as 500 or 400, which say that nothing was done, while its debit stood. Such errors now become `Rejected` once a step, a call or an effect may stand. `TooLarge` keeps its code, which claims no such thing over HTTP.

Tests: `timers.rs` in the engine's tests. Cost: two small entries for each such call, and a caller that matched on those errors of an async method now sees `Rejected`.
