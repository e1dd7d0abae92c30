# Turns were counted, and not timed

**Found by** an independent test of roles.

**How it showed.** 64 timers of 150 ms each got one running peer after another marked down.

**Cause.** A round of the loop took up to 64 timers, 8 messages or replies of each batch, and any number of calls and starts.

**Fix.** The adapter lends the core a stopwatch. Once turns have taken 50 ms of a round, the others wait: timers, messages, results, calls, reads and starts alike. Waiting turns have 50 ms of their own, so that new calls can't starve them, and then rest for an eighth of their time.

**Test.** `crates/core/peer/tests/wire/slow_roles.rs`.

**Cost.** Two readings of the clock for each turn. The simulator has no stopwatch, so its turns never wait.

**Not done.** One turn for each round needs no clock, but would cost every quick timer a flush.
