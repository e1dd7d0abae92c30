# A checkpoint filled one disk of a pool

**Found by** an independent test of [the mends to the role journal](role-journals-that-could-not-shrink.md#found-afterwards), which had caused it.

**How it showed.** Three peers each had a mergerfs pool of two disks of 80 MiB, with `category.create=mfs` and `minfreespace=60M`. Six roles grew to 60 MB. One disk then had nothing free and the other 56 MiB, and no call or deletion worked again.

**Cause.** A pool reports the sum of its disks, and the budget believed that. But all spare files lay on one disk. The default policy, `epmfs`, never even gives the folder a file on a second one.

**Fix.** The disk port asks mergerfs for its disks and policy. A survey counts only those that the folder can use, less a torn batch for each but one. A spare file is made anew on the roomiest of them just before it is used.
Disks that are marked `RO` or `NC` get none. Three more of the kind went with it:

- A full pool that has such a disk says "read-only" in place of "no space", and so got no spare file at all. The new test found that.
- With `ff` and a `minfreespace` of 100K, a batch failed on the first disk, was removed, and was sent there again for ever. After a write that found no room, the next file is made on the roomiest disk.
  That alone passed its test and failed on real peers, whose folder was not on the second disk yet. So the pool is first asked for a file while the torn batch still fills the first.
  That failed too, since ext4 refuses a large write with more than 100K left. The batch is now carried on page by page to the end of the disk.
- A folder that an earlier release had filled on a pool now gets its spares.

**Tests.** `a_journal_can_use_all_that_a_pool_of_several_disks_is_said_to_have_free`, `a_write_that_its_disk_had_no_room_for_is_made_again_on_another_of_the_pool` and `a_pool_that_an_earlier_release_filled_still_takes_journals`, which need root. With real peers, roles grew until they were refused and were all deleted,
twice and with a kill between, under `mfs`, `epmfs` and `ff`. In the case above they now stop at 68 MB, and all space comes back.

**Cost.** One `getxattr` for each survey. On a pool, three more and a `statvfs` for each disk.

| Not chosen | Why |
|---|---|
| Remove a checkpoint that meets ENOSPC | Later records lie between its parts, in one chain |
| Prove the room with `fallocate` | A proof that fails fills a disk that others use, and the roles could still not be compacted |
| Count only the reserve as free, as before | No role journal that is larger than the reserve is then ever freed |
| Make the spares one by one, as the pool fills | That spreads them only under some policies |

**Found afterwards.** An independent test showed that `epmfs` with `moveonenospc` was now full at its first disk, though such a pool moves a file on. That policy counts too.

**Still open.** A peer that can't see the pool's disks, as in a container or with `xattr=nosys`, still believes the sum.

And `moveonenospc` moves only a file that meets the end of its disk. With a `minfreespace` above a segment's size, `epmfs` refuses new files before that, so the peer is full beside an empty disk. With 30M on disks of 100 and 400 MiB, this build stopped at 82 MB and the last release at 78.
The peer could make its folder on the second disk itself, but that would overrule a policy whose purpose is to keep it on one.
