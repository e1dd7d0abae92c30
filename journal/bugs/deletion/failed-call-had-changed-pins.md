# A call that had changed pins said that it was undone

**How it showed.** An independent tester on live peers had an async method drop a pin and then call a role that panics. The client got 500, which says that nothing was done, and the pin's chunks were gone.

**Cause.** Whether such an error becomes `Rejected` was decided by the test for trying a timer again. That leaves out chunks and pins, since they can be repeated. They still stand.

**Fix.** A call that has begun to store a chunk, or to make or drop a pin, counts as one whose work may stand. Timers are tried again as before.

**Test.** `a_call_that_has_changed_chunks_or_pins_does_not_say_that_it_was_undone`.

**Cost.** Such calls give 409 where they gave 500, 400 or 404.

The same tester saw a key remember a `bad_argument` that the method itself had returned, against a sentence in `http.md`. The sentence was wrong. That error may depend on the state, so if it were forgotten, a delayed copy of the call could succeed after its caller was told that it had failed.
