# A test lent its clock to every thread

**Found by** CI, on `3d6cbb52`, which had passed the same CI before.

**How it showed.** `test_retry_after_is_honoured` saw its third request at 13 s of modelled time, not at 5 s.

**Cause.** The test replaced `time.sleep` for the whole process, and talked over a real socket. Two things could then move its clock: another thread's sleep, and connections that fail for a few real milliseconds, since the client's pauses between them took no real time. We don't know which it was. The old test passed 8,374 times in a row on a busy machine, and one traced run of the suite had no sleeping thread. Beside a thread that sleeps in a loop, it fails in the same way.

**Fix.** Both are gone. Only the client's transport gets the modelled clock, and the answers come from a function in place of the socket. The answers and the assertion are unchanged. No other Python test patches a module of the standard library.

**Wrong guesses.** The relay of `test_slow_line.py` sleeps in a thread that nobody joins, but that file runs later. No finalizer of the client sleeps.

**Cost.** None.

## Another test on the wrong clock

On a crowded machine, `a_start_with_very_many_takedowns_takes_one_pass_over_the_cache` took 7.7 s of its 5. It judges work, on one thread, so it now reads that thread's own clock, with the same limit.
