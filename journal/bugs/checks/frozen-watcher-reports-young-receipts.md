# A frozen watcher's report was fresh, and its receipts were not

**How it showed.** Half of the peers were frozen with all their clocks, while a chunk lacked its third copy. For about 4 s after they woke, health said `healthy`.

**Cause.** A holder names a fellow once a receipt is four of its own looks late, or at once when a view brings it back. No view can mark half of the peers down. The shared clock, though, jumped as soon as the holder heard from another peer, so its next report counted as fresh.

**Fix.** When the shared clock gains a second or more on the peer's own, every awaited receipt is overdue, as after a return. No report is dated by the new time without that.

**Test.** `health_names_a_missing_third_copy_just_after_half_of_the_peers_were_frozen` in the simulator's `tests/sleep.rs`.

**Cost.** After such a jump, which a new process has too, a receipt that is on its way is reported as `undelivered` until it comes.
