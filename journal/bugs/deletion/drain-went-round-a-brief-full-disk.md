# A drain went round a disk that was full for a moment

**Found by** the sweep, on seed 1641000390. A peer was leaving while the other peer of its site had a full disk for half a second. Its slots went to another site, and later came back.

**Cause.** A drain waited for a peer that is down or can't write, but not for one that only says that it has no room.

**Fix.** A drain brings copies together only once each better peer has had no room for 15 s.

**Test.** `a_drain_waits_for_a_peer_of_its_site_that_has_no_room_for_a_moment`.

**Cost.** Such a drain can begin 15 s later.

## A peer that was declared lost

An independent test's harsh schedule 1642004655 still moved a slot into two sites, in 11 of 32 seeds. Its leaver had been declared lost, and ran on. The rule took every such holder for one that can't be read, and so skipped the wait.
One that is being drained, and can be read, now waits like any other. If it is in fact dead, the wait ends when it is marked down. The test is `so_does_the_removal_of_a_running_peer_that_was_declared_lost`.
