# The watchdog blamed sound methods, and could hang

**How it showed.** A method of 0.7 s that shared a core with seven hogs was set aside until an operator came. So was one that merely panicked while nobody read the log. With `MALLOC_ARENA_MAX=2`, a stack overflow inside `malloc` hung the peer for good.

**Causes.** A fifth of the limit was enough on a starved host, so that a real loop would be reported before its role moved. The default panic hook wrote to standard error, past the log that never blocks. And the watchdog allocated, in the arena that the crashed thread had locked.

**Fixes.**

- Only the full limit convicts. A method that is starved sends its role's holders a warning every 2 s, and none of them starts the role while one is fresh. So a loop still costs one peer, and a sound method costs only time.
- A panic in a method goes to the log.
- The watchdog allocates all that it needs when it starts. Another thread sends the report, and may hang. The next process then sends it.

A verdict that expires lost: a real loop on a starved host would restart a peer after every expiry.

**Tests.** `a_starved_method_is_not_set_aside`, `a_panic_beside_an_unread_log_is_no_runaway` and `an_overflow_that_locks_the_heap_still_restarts_its_peer` on real processes, and `a_warning_holds_the_next_owner_back_only_while_it_is_repeated` in the wire tests.

**Cost.** One more idle thread in each peer. A role whose method is starved waits for it, and for up to 6 s more. A crash that locks the heap may reach a second peer before the report does. A method's panic prints no backtrace.
