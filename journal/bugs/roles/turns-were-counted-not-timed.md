# Turns were counted, and not timed

**Found by** an independent test of roles.

**How it showed.** 64 timers of 150 ms each got one running peer after another marked down.

**Cause.** A round of the loop took up to 64 timers, 8 messages or replies of each batch, and any number of calls and starts.

**Fix.** The adapter lends the core a stopwatch. Once turns have taken 50 ms of a round, the others wait: timers, messages, results, calls, reads and starts alike. Waiting turns have 50 ms of their own, so that new calls can't starve them, and then rest for an eighth of their time.

**Test.** `crates/core/peer/tests/wire/slow_roles.rs`.

**Cost.** Two readings of the clock for each turn. The simulator has no stopwatch, so its turns never wait.

**Not done.** One turn for each round needs no clock, but would cost every quick timer a flush.

**What failed.** An independent test of this fix saw `timeout` give `None` for replies that had come in time, and only waited for their turns. A timer now waits for each result and message that may have come before it was due, and a round takes as many results as it has time for: `a_reply_that_waits_for_time_does_not_lose_to_its_timeout`.
