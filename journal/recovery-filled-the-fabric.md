# A recovery filled the fabric with dropped data

**Found by** an independent test of [`lost-chunks --recover-from`](a-removed-peer-had-the-only-copy.md#three-finds-beside-it).

**Cause.** Where nobody can name a slot's losses, the command stores all of the folder's chunks, since one whose pins were all dropped may have got another later. Nothing can tell the two apart, and the dropped ones may not fit. The fabric then refused all writes.

**Fix.** Such chunks come last, and get half of the room that each holder then has. If some are left, the command says so and exits with 1. Each further run takes half again, so filling the fabric takes a choice, and no flag. A peer's status has `room_bytes` for this.

**Test.** `dropped_chunks_are_recovered_last_and_leave_room_for_new_ones`. It fails without the limit, and without the order.

**Cost.** A dataset that had moved to a new pin, and takes over half of the room, needs several runs.

**Not chosen.** Stopping at nine tenths would recover nothing onto a disk that other programs have filled that far, and never the last of a fabric that was fuller.

**Found afterwards.** An independent test stalled a recovery for good beside one nearly full holder, whose half was less than a chunk. Most of a chunk's holders now decide, as for any write (`one_holder_with_little_room_holds_no_recovery_back`).
