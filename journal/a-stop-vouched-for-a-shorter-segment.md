# An orderly stop vouched for a segment that had since been cut short

**How it showed.** An independent tester on live peers stopped a holder, rebooted it, and cut its open segment to nothing, to half, or to an older copy. It started as trusted.
With a holder that had missed the writes, it answered 404 for ten acknowledged chunks, and health said `healthy`. When the slot then moved, the one sound copy was dropped. 020da4d does the same.

**Cause.** The stop's record listed the segments' numbers, and the start checked only that each had a file. A cut at a batch's edge or within its bodies leaves no unreadable bytes. The boot record has the lengths, but a reboot loses it.

**Fix.** No record vouches for a segment that is shorter than it knew.

- The stop records every segment's end, and the start checks them as it does the boot record's. The record waits for the chunks that are being written, since those may still be acknowledged.
- A stop's record without ends vouches for nothing.
- A segment that is shorter than its index loses the bodies past its end at the start, and matches no record.
- The records of catching up and of takedowns are void if the segment that they name ends too soon, and not only if it is torn.

The role journal needed nothing: the stop's record counts only as its last entry.

**Tests.** `a_segment_that_is_shorter_than_an_orderly_stop_left_it_is_not_trusted` in `peer`'s `wire/stops.rs`, and `a_segment_that_is_cut_short_is_not_found_to_its_end_with_or_without_an_index` in `store`'s `segments.rs`.

**Cost.** The ends follow the old record in bytes that older builds ignore. The first start after an older release's stop catches up as after a loss of power, unless it has a boot record.
So does a start that finds an index bad which the last process had read.
