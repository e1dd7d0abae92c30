# Popping a map was quadratic

**Found by** an independent test of roles.

**How it showed.** `first` and `remove`, 10,000 times in one turn, restarted the peer.

**Cause.** Every scan stepped over each of the turn's removals again.

**Fix.** The turn's index has only the keys that are set, and the runs of stored keys that are removed. A scan passes a run in one step.

**Test.** `crates/core/role/tests/engine/costs.rs`. Before, a pop took 15 µs among 100 entries and 757 µs among 6,400.

**Cost.** Three more searches for each removal, in a turn of over 16 writes.

**What failed.** The test first measured elapsed time. On a busy machine only the longer run waits for a processor, so it now measures its thread's time.
