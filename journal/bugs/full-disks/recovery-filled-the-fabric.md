# A recovery filled the fabric with dropped data

**Found by** an independent test of [`lost-chunks --recover-from`](../repair/a-removed-peer-had-the-only-copy.md#three-finds-beside-it).

**Cause.** Where nobody can name a slot's losses, the command stores all of the folder's chunks, since one whose pins were all dropped may have got another later. Nothing can tell the two apart, and the dropped ones may not fit. The fabric then refused all writes.

**Fix.** Such chunks come last, and get half of the room that each holder then has. If some are left, the command says so and exits with 1. Each further run takes half again, so filling the fabric takes a choice, and no flag. A peer's status has `room_bytes` for this.

**Test.** `dropped_chunks_are_recovered_last_and_leave_room_for_new_ones`. It fails without the limit, and without the order.

**Cost.** Data that had moved to a new pin, and takes over half of the room, needs several runs.

**Not chosen.** Stopping at nine tenths would recover nothing onto a disk that other programs have filled that far, and never the last of a fabric that was fuller.

## Nearly full holders

An independent test stalled a recovery for good beside one nearly full holder, whose half was less than a chunk. The first mend let two holders outvote the third, "as for any write". That was a wrong guess, and the next independent test stopped all writes with it:
writes don't go on beside a holder that has reached its size in a full fabric, that is a slot's only second host, or whose fellow is down. Its own test had such sizes, and tried no write afterwards.

**Fix.** Every holder has a veto again. One whose half is less than the largest chunk is left to fill only if the view says that every slot would go on taking writes (`View::can_do_without`). Otherwise it takes none of these chunks, so no number of runs fills the fabric.
Excusing every such holder would have passed both scripts, but a few more runs would then have filled it.

The command also asked each holder again whenever its credit was spent, and so believed figures that lag. It now counts what it sends, and asks first whether an earlier run has stored the chunk. A holder that is away at first went by its last word in the view, but each run then got the same half, and an independent test filled it with two. Now it takes none of these chunks if it has a size, has said that it is half full, or is a slot's only second host.

**Tests.** Those in `losses/allowance.rs`, and `a_recovery_does_not_fill_the_smallest_holder_and_ends_once_that_has_room`, which replaces the test that demanded the outvoting.

**Cost.** One more small request for each chunk. A holder that writes need must have 8 MiB of room. One with a size that is down must first come back or be replaced.

## Datasets that had moved to a later pin

An independent test of the operator's tools found that a retirement, which moves a catalog to a new pin, put all of its live datasets among the dropped chunks.

**Fix.** The catalogs still know their versions' roots. The command walks those trees, through the folder's pages or else the fabric's, and gives what they name the catalog's newest pin. Such chunks are then live like any other, and outlast a drop of `recovered`.
The first version did so only for chunks with no other live pin, and an independent test lost a shared file when that other pin was dropped.
It lost another with several folders, whose chunks came back before the pages that name them. So each run ends by pinning what the versions name and other runs have stored.
If a catalog does not answer, its chunks come last in that run, which exits with 1. Only a catalog's trees can be walked, so a file that a person stored again under a later pin still comes last.

**Test.** `a_dataset_that_has_moved_to_a_later_pin_is_recovered_under_that`, and `a_later_folder_gives_the_datasets_pin_to_what_came_back_without_it`.

**Cost.** The folder's bodies are all hashed once more, and the kept versions' pages that it lacks are read once. Each of their other chunks in such a slot costs a small request.
