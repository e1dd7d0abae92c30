# Vanished segments read as absent

**How it showed.** Segment files were deleted while their holders were off, and an acknowledged chunk then gave 404 under `healthy`. Tests reproduced three ways:

| Schedule | Cause |
|---|---|
| All three holders lose the file, and the power | Only the stop's list and the boot record named the segments, and a power cut leaves neither |
| Two lose it, and the third had missed the write | [A loss was listed](../../reviews/breaking-handovers-and-losses.md#segments-that-vanish-on-every-holder) only if all three were bereft |
| One loses it and gets the name back; the second loses it before the body has been fetched | Nobody knew that it had held the body, so the name was given up as an unfinished write |

Reading showed a fourth: two holders that had been replaced in a refill return without their segments. They held no slot at their start, so nothing was bereft.

## Knowing which files there should be

Each segment now has an empty file, its marker. That is made after the first batch is durable and before it is acknowledged, and is removed before the segment. The other options were argued and not built.

| Option | Why not |
|---|---|
| List the segments in the role journal | Every removal waits for a record, and a disk with no room can write none until something is removed |
| Have each segment list the others | `rm chunks-*` takes the list too, and nothing names the newest |
| Make the marker beside the first batch, to save a sync | A power cut could leave it alone. All holders begin a segment with the first write after a start, so they would raise a false alarm together |

**Cost.** One more sync of a file and the folder for each segment, before its first acknowledgement, and one of the folder at its removal. Not timed. An earlier release's segments get their markers in the background.

## Who may vouch

A slot is listed for unnamed losses once a majority of its holders is bereft, and none of them is trusted before. Missing holders count, and stay bereft until the slot is complete, since they return one by one. In a restore, a lost archive counts too.
A bereft holder also says of each body that it lacks that it may have held it, so a name that nobody has a body for is listed as lost.

The price is an alarm when two holders lose files and the third had everything. Every chunk is then served and copied again, but the slot denies nothing until `accept-loss --all`. The third can't know what it missed. Only a digest of each slot, synced outside the segments with every write, would show that.

**A false alarm that this would have widened.** A start that had read a segment's index recorded no length for it. So deleting only index files, which loses nothing, made a holder bereft. The length is now recorded, unless the segment ends in a torn write.

**What stays.** A folder that has lost a segment together with its marker, or the end of its open segment just before a power cut, is the same as an older copy of itself. That is a rollback, of which one holder's is tolerated.

**Tests.** `wire/vanished.rs` in `peer`, and `a_refill_does_not_hide_that_both_missing_holders_have_lost_segments` in its model.
