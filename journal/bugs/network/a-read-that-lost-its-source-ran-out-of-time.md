# A read that had lost its source ran out of time in a moving queue

**How it showed.** In seed 24 of 44 of [the scenario with a thin holder](writes-waited-for-a-thin-holder.md), the simulator's reading back was refused three chunks: "the peer is still catching up". Two other holders had them.

**Cause.** Each read had its first part, and waited for room for the next. Its source's path then changed to a detour, so it had to ask anew, and queued for the far holders.
Meanwhile it tried its own site's holder three times a second. Each try took it out of the queue, and the time since the queue's last move was charged to its 10 s. The earlier fix had spared only reads that had no part yet.

**Fix.** A wait ends only when the operation gets something new: a first request to some peer, or room for another part. Leaving the queue to try again where it has failed does not end it.

**Test.** `a_read_that_has_lost_its_source_may_wait_for_another_while_a_holder_keeps_refusing_it` was refused after 14 s without the fix. Seeds 1 to 44 of the scenario pass.

**Cost.** None that was measured. A read that every holder has refused twice still runs out of time. No format or message changed.

**Wrong guesses.** The test first had a line of 1 Mbit/s, and passed without the fix. The queue must move more seldom than the read tries again.
