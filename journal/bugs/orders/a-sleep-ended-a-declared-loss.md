# A sleep ended a declared loss

**Who found it.** A review of weakened promises.

**How it showed.** A step of one second in a peer's wall clock made `declare-lost` fail, with the advice to give it again.

**Cause.** Such a step may be a sleep that the monotonic clock has missed. The peer dropped every dated order, and refused any loss from before that moment.

**Fix.** It adds the step to its orders' ages. The dates of restarts stay, which errs towards dropping the order whether or not the machine slept. So a loss still ends if the sleep was longer than the time from the last restart to the order.

**Test.** `a_sleep_adds_to_the_age_of_an_order_and_does_not_end_it`.

**Cost.** None.
