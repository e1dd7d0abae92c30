# A peer was called drained while it had the only copy

**How it showed.** An independent tester on live peers let two holders go out, so that their slot was refilled. One came back, and `drain --wait` said "drained" at once. Its disk was replaced, and 30 acknowledged chunks were lost.

**Cause.** The command counted the slots that the peer holds, but not those that still miss it. So did `status` and the `slots` of `peers`. A removal had always waited for both.

**Fix.** All three use `View::slots_needing`.

**Test.** `a_drained_peer_has_slots_to_go_for_as_long_as_one_misses_it`.

**Cost.** The drain of a peer that is down and missed waits until it returns, or is declared lost.
