# A wall clock aged publications' keys

**Found by** the check of all promises. [The first fix](publication-keys-gave-wrong-answers.md) spared only the newest 4,096.

**How it showed.** Under an owner whose clock was a day off, a retry with a key published its tree again.

**Cause.** A receipt's age was the difference of two wall clocks.

**Fix.** The catalog adds up what its owners' steady clocks measure, by the function that ages the keys of calls. Time without an owner does not count, so a catalog with over 4,096 receipts keeps a timer. Without it, one that is unloaded between publications would never forget any.

**Cost.** Such a catalog takes a turn each minute. Receipts can outlast their day.

**Test.** `no_wall_clock_ends_a_key`. The older test of keys now lets a day pass under one owner before it expects one to be gone.
