# `found` succeeded while slots waited for founders that never started

**Found by** an independent test of membership. With seven founders of ten, `found` exited with 0, and 14 of 64 roles never answered. After the grace time they waited for `declare-lost` of peers that had never run.

**Cause.** The first view placed slots on all planned founders, and `found` waited only for a majority.

**The fix.** `View::without` marks the founders that the order has not met as out, and places the slots without them. Their first admission brings them in. `found` ends only once a peer with a majority has a quorum for every slot, which also covers a founder that dies after it was met.
Mending the refill would not have done: with six of ten, too few are up for anybody to go out.

**Cost.** A late founder gets its slots by moves.

**Test.** `a_fabric_is_founded_only_once_every_slot_serves_which_needs_no_absent_founder`, which runs with and without the new placement.
