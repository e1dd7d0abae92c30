# A timer outlived its own cancellation

**How it showed.** An independent tester on live peers had a timer's async method cancel that timer in a step before its first `await`, and then fail. The timer fired again.

**Cause.** A call is [tied to its timer](timers-async-method-was-dropped.md) only when its first turn ends. Until then there was nothing to cancel, so the step wrote nothing, and a call that has written nothing is tried again.

**Fix.** The turn knows which timer began it, and cancelling that one is a write. It is undone if its step fails.

**Test.** `nor_is_one_that_its_method_cancels_before_it_awaits` in the engine's tests.

**Cost.** One more write in such a turn. `cancel_timer` still says that a timer which has fired was not set.
