# An async method could say that it had not run

An async method that returned `Error::Suspended` after its steps had committed reached HTTP callers as 503, "certainly not done". The engine now passes that error on as `Rejected`, with the same text.

Test: `a_call_whose_steps_stand_cannot_say_that_it_was_not_run` in the engine's tests. It costs nothing.
