# A stand-in that is too small was filled and emptied again and again

**How it showed.** An independent tester on live peers saw a nearly full fabric of five move slots for over 5 minutes, in 1,000 views. A small peer took all 64 slots, reported a full disk, lost them, and took them again about every 7 s. At one probe 49 of 162 lists were blocked.

**Cause.** If fewer than three peers take slots, others stand in, and a sound disk ranks before a full one. So a stand-in that fills up is replaced, and is chosen again once it is empty. Only its own figure for a slot's size would stop that. But a peer that is out keeps the figure that it had, however many slots it holds and however they grow. This is the simulator's case. The live records fit it, but do not say which peers were out.

**Age.** The test's scenario moves over 700 slots in 150 s on each of 20 seeds, both at fa8ebd4a and since. In 900 s it moves about 4,000, and about 3,700 at 020da4d. No run lost a write. A few puts are refused as if the fabric were full. The simulator has not shown the blocked lists.

**What ends it.** Adding two peers, or undoing a drain. Draining the small peer does not.

**Fix.** Stand-ins are ranked by how many slots fit on them, at the size that the other holders give for a slot. [Those now say so](../../decisions/placement/sites-before-shares.md#room) while they still have room, if a stand-in is needed and some peer is small.

**Test.** `a_stand_in_that_is_too_small_is_not_filled_and_emptied_again_and_again` in the simulator's `tests/simulated/sizes.rs`.

**An attempt.** In `disk_report.rs`, a peer that is out and short of space raised its figure to the average of what it had of each slot. That cut the 4,000 moves to between 680 and 860. Partial copies make that average too low, so it still takes many turns. It was left out, since a higher figure also keeps repairs from the peer, and that was not tested.

**A wrong guess.** That it needs a wipe, and that the fault is in `first_slots`, the [rule for a peer's first slots](slot-moved-for-ever-onto-a-small-peer.md). That rule does not apply while the peer holds a slot.
