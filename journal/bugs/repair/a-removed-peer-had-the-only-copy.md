# A removed peer had the only copy

An independent test of the store found this. A holder died and was replaced, and all three copies then rotted unseen. `remove` succeeded, the peer was turned away when it came back, and the chunk stayed lost beside good bytes.

No removal can know of rot that nobody has read, short of reading every chunk first, and rot can come just after. To let the peer back in would undo what removal is for, since its credentials may be in other hands. But bodies verify themselves. `lost-chunks --recover-from DIR` reads the segments of any folder, and stores again each listed chunk whose bytes match its name. It changes nothing in the folder.

The test is `a_lost_chunk_is_recovered_from_a_folder_that_is_no_longer_in_use`.

## Holders now read their copies first

A command that operators must know of is no safe default. So the removal of a peer that is out of reach now waits until the holders have read every body of the slots that moved since it went. Rot that they find is a lacking body and then a listed loss, and each of those held a removal up already. The scrubber does the reading, and health's summaries carry the last view that all have read for. After 7 days the proposer orders the removal itself, so that it takes the same path.

| Option | Verdict |
|---|---|
| A removed peer offers its bytes when it returns | Its credentials are revoked, and the loss may not be listed yet when it does |
| Read every slot that has ever moved | In an old fabric every peer would read its whole disk for each removal |
| Always ask for `declare-lost` | Operators would learn to give data up by habit |

The cost is one read of the dead peer's share on each of three disks, and a few seconds. The peer keeps its vote and its credentials until then, unless it is declared lost. Rot after the removal, or in a leftover from before the peer went, still takes `--recover-from`. A first version counted from its last going down, and so missed a peer that had been back for a moment since it was replaced.

Views now record each leaver's *parting*: since when it has had no slot, and whether it has handed over since. That replaces two maps in the proposer's memory, and costs one more view for each removal.

The test is `a_dead_peer_is_removed_only_once_the_holders_have_read_their_copies`.

## Three finds beside it

An independent test of orders found these.

- `--recover-from` ignored losses that nobody can name, gave up a file for one bad sector, and skipped whole bodies behind a rotten list. It now stores every chunk of such a slot with the live pins that the folder records, reads by sectors, and names the bodies of a damaged list by their hashes. The tests are in `program/losses.rs`; the bad sector was tried only by hand.
- A peer that was declared lost, and came back with an unreadable segment, waited in silence. The wait is right, since slots went on without what only that disk had. Health now names the remedy (`health_names_the_order_that_a_start_waits_for…`).
- A takedown deleted a skipped segment while only unnamed losses were listed (`a_skipped_segment_stays_beside_losses_that_nobody_can_name`).

An independent test of folders then broke the first of those fixes. A folder knows no pin that came after it, and retiring a version moves a dataset to a new pin, so the command stored nothing and exited with 0. Such chunks now also get the pin `recovered`. That brings back dropped chunks that the folder still has, until the operator drops it. The command also took in all of another fabric's chunks, and now checks the folder's label first. `so_is_one_that_nobody_can_name` covers both.

An independent test then found that the pin `recovered` brought dropped data back first, which filled the fabric before the live chunks were stored. Chunks that only that pin keeps now come last. They were [given a limit](../full-disks/recovery-filled-the-fabric.md) later.
