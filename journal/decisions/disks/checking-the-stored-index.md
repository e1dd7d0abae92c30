# Checking the stored index, the disk's queue and removal

We read each new rule, asked what it assumes, and built the schedule that breaks that. Four gave a wrong 404 or lost a copy. Random faults found none of them.

## What broke

**Running holders that lose segments with their runs.** Catching up assumed that a disk forgets only between processes, and so in a new epoch. With the index on the disk, a running peer can lose names too. When the files were deleted on all three holders, the chunk read as absent. There were four ways:

| The wrong step | The mend |
|---|---|
| The holder took the word of one fellow that had caught up, which covers only earlier epochs. | In the epoch of its loss it hears every member that is up. |
| On hearing the last holder it ended its own doubt, before it counted who was bereft. | It counts first. |
| A fellow said that it was whole, and answered the comparison after it had lost its names. | Reports and comparisons carry a count of such losses, at a byte each. |
| A trusted fellow stood in for it, having caught up since its start. | Not while it is bereft from a loss in this process. |

Ending the process would have mended all four, but deleted files need no restart today. A new epoch for each slot would cost an edit for each.

**A new manifest hid the damage.** After a mending that lost names, the next start did not read the bad segment. If the loss was not yet in the journal, nobody knew of it. No manifest is now written while the store keeps evidence. A start also forgot that its own mending had found some.

**A manifest that one start passed over.** It could be neither read nor removed, so the start used the one before. A write was acknowledged on a name that this brought back, and the next start used the newer one. A start now opens only once that is removed.

**A bereft holder that left.** Both holders of a chunk were missing and had lost their segments. The first returned and was drained, and the second then counted alone. The peer that takes the first one's place now inherits its state, with a record in the role journal. If that move is cancelled and both end up as holders, one loss may count twice, and list a slot that lost nothing.

## What held

- 3,000 seeds of the index's fault test, now also with fills that pins and takedowns overtake, full disks and failed removals.
- By reading, the callers of `lookup`, `holds` and `occupied` never take `Loading` for absent. Leftovers come from counts that stay in memory.
- Among whole peers, a down joiner that a refill from one holder awaits is not removed, and brings its chunk back.

## Changed tests

The store's tests and the simulator's checkers are as strict as before on what is acknowledged or taken down. Two allow more. Dropped pins may linger just after a start from a manifest, and the test's last check still finds any that stay. The deletion check excuses a pin whose own index block has rotted. The deleted test of repair's rates went with those rates.
