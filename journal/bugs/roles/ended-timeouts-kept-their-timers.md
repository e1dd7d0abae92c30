# A timeout whose work had ended kept its timer

**How it showed.** 201 calls with 500 finished timeouts each reached a role's limit of 100,000 timers.

**Cause.** Only a call's end removed its timers.

**Fix.** A sleep that the method drops is disarmed. That covers `timeout`, and any select that a method writes itself. Each replay drops it again and finds no timer, so no new kind of step is needed, as had been [supposed](timeouts-passed-for-sleeps.md). Journals of earlier releases gain too.

Three things had to be kept apart.

- The engine drops the whole method at the end of each turn. Only a drop while it is polled counts.
- A parked call keeps its results in timers, in a queue. Removing an alarm that has a place there would hold up all results behind it, so that is left to a later replay.
- A replay that keeps a sleep which an earlier run dropped would wait for ever, and silently. It parks, with that cause.

**Tests.** `timeouts_that_have_ended_keep_no_timers`, which was the known issue, `a_timeout_whose_alarm_rang_while_its_call_was_parked_holds_up_nothing` and `a_replay_that_waits_for_a_dropped_sleep_parks_the_call`.
