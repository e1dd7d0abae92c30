# An orderly stop vouched for a segment that had since been cut short

**How it showed.** An independent tester on live peers stopped a holder, rebooted it, and cut its open segment to nothing, to half, or to an older copy. It started as trusted.
With a holder that had missed the writes, it answered 404 for ten acknowledged chunks, and health said `healthy`. When the slot then moved, the one sound copy was dropped. 020da4d does the same.

**Cause.** The stop's record listed the segments' numbers, and the start checked only that each had a file. A cut at a batch's edge or within its bodies leaves no unreadable bytes. The boot record has the lengths, but a reboot loses it.

**Fix.** No record vouches for a segment that is shorter than it knew.

- The stop records every segment's end, and the start checks them as it does the boot record's. The record waits for the chunks that are being written, since those may still be acknowledged.
- A segment that is shorter than its index loses the bodies past its end at the start, and matches no record.
- The records of catching up and of takedowns are void if the segment that they name ends too soon, and not only if it is torn.

The role journal needed nothing: the stop's record counts only as its last entry.

**Tests.** `a_segment_that_is_shorter_than_an_orderly_stop_left_it_is_not_trusted` in `peer`'s `wire/stops.rs`, and `a_segment_that_is_cut_short_is_not_found_to_its_end_with_or_without_an_index` in `store`'s `segments.rs`.

**Cost.** The ends follow the old record in bytes that older builds ignore. A start that finds an index bad which the last process had read catches up as after a loss of power.

**A failed attempt.** An older release's stop has no ends. It first vouched for nothing, on the guess that the boot record would stand in for it. But 020da4d removes that record at an orderly stop, so every upgraded peer started doubted.
An independent tester on live peers found that one absent peer then stopped roles until an order. `an_older_releases_orderly_stop_is_trusted_beside_an_absent_holder` guards against that. Such a stop now [vouches for roles alone](../upgrades/an-older-stop-vouches-for-roles-alone.md).
