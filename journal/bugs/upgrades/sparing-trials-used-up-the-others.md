# The trials that spare elements used up the others

**How it showed.** An independent tester on live peers attacked [the fix for an edit that passed for another element](an-edit-passed-for-another-element.md). An old build popped one of 20 to 70 records with three enum fields, and pushed a fresh one like it. That got the removed one's newer field, with 200. Before the fix it was refused.

**Cause.** The fix gave a list a dozen doubts, and each spent a trial on every enum, whose altered value can't be read. That used up the turn's 32, and doubts that were still open then counted for nothing.

**Fix.** The sparing trials come after the others, with 128 of their own. If those run out, the turn is refused.

**Test.** `fields_that_show_nothing_do_not_use_up_a_long_lists_trials`.

**Cost.** An old build refuses to shrink or reorder a list of a few dozen records that have ten enum fields, or six and nothing else, or three such lists with four. A second tester measured that, and saw a method of 500 ms that pops 70 records hold up its peer for 12.6 s. The same tester measured the first fix: a method of 300 ms that pops a list of 100 took 5.1 s on an old build, where it had taken 0.8 s, and 136 of 1,500 harmless turns were refused, where 116 had been.

**Later.** A fresh record that had only enums still inherited the newer fields. [Its fix](an-old-build-guessed-which-record-was-which.md) made the two budgets one again, and limited the time.
