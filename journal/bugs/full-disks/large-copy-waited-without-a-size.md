# Without a size, a full peer's copy of a large role waited

**Found by** [a review of the role journal](role-journals-that-could-not-shrink.md), which mended it only for peers that have a size.

**Cause.** Names leave a full peer the room for a checkpoint or for a compaction. A large role's copy fits only as part of a checkpoint. It was written in batches of 8 MiB, so a crash could leave useless pieces in that room, and only a size could then be passed.

**Fix.** Such a copy is one batch, which begins a file. A crash leaves either the whole copy, and the checkpoint goes on from it, or a torn file, which the next start removes.

**Test.** `so_does_one_with_no_size_that_is_killed_while_it_writes_the_copy`. In several batches, the peer stays stuck with the pieces.

**Cost.** One long write, and one long read at the next start. A role of over 2 GiB still needs ordinary room, but its peer keeps 512 MiB more than its checkpoint free.
