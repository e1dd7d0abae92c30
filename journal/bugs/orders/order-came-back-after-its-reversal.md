# An order came back after its reversal

**How it showed.** An independent tester on live peers paused one peer for 0.26 s, and sent `remove` and then `undrain` through another. Both were answered. When the paused peer resumed, the named one was removed for good. A count of roles went back the same way.

**Cause.** The gateway had asked the paused peer first. That peer read the new views and then the old attempt, and dated the order with its own view. So the proposer's guard against old orders saw a new one.

**Fix.** The taker applies that guard to the view that the caller named. A caller that still waits takes the newer version from the refusal, and asks again.
The guard now goes by the kind of order (`requests/verdicts.rs`). It also covers an order that was refused before the roster changed, and an older client's pin that has been dropped since.

**Tests.** `an_attempt_that_arrives_after_its_order_was_answered_and_undone_does_nothing`, `nor_does_one_whose_order_was_refused` and `nor_does_an_older_clients_bring_back_a_dropped_pin`, with the planted `order-outlives-its-answer`.

**Cost.** One retry for a caller that has missed a view which changed a member or the declared roles. An attempt that reaches a peer on an older build is not guarded.

**Option that lost.** Refusing any attempt from before the newest view. Pins can make views all day, and a distant caller might never get an order in.
