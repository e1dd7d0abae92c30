# Role journals that could not shrink

**Found by** an independent test of the operator's tools, and then by a review of all that writes to the role journal.

**How it showed.** A disk filled with roles, and deleting them failed or freed nothing. [The first fix](copies-filled-the-role-journal.md) bound only the copies of new roles.
With it, none of 16 idle fabrics filled a disk, where 4 of 23 had. But several ended with 48 or 49 MiB of roles in 94, which no checkpoint fits beside.

**Cause.** Only a checkpoint frees any of the journal, and its room was not kept from all that could take it.

| What took the room, or could not get it back | Fix |
|---|---|
| A holder that was too small was meant to fall behind, but did so only once its disk was full | It takes no record or copy that makes a role larger unless a checkpoint and some garbage still fit |
| It meant to fall behind also while another holder was down, which would stop the role | It then tells the owner that it is full |
| The copy of a large role lay beside the older one | It is written as the first part of a checkpoint |
| Such a copy [waited for good](checkpoints-cut-short-on-a-full-disk.md) once names had left only the room for a checkpoint | With a size, it may use that room. Without one it still waits, since a crash would leave no room to compact |
| A checkpoint waited for an eighth of garbage, though less might fit | It begins once garbage has taken half of what it can spare |
| Keys that changed during a checkpoint were written again, and counted as its progress | They count as still to write |
| A role that grew until it was refused left no room for names, without which a holder never catches up | Growth leaves more than names do, and garbage in their room brings a checkpoint on |
| While a checkpoint removed the old files, their room counted both as free and as still to come, so chunks took it. A role's copy then never fitted | Chunks leave what has come back |
| Tiny files took whole blocks. Only the simulator draws them | Where space is short, a file is not ended for its length below 256 KiB |
| A journal that took no records took no deletion, and pulled none that it had missed | What shrinks a role may use the last of the room |
| Roles just fitted a lowered size | A checkpoint that can't fit within the size may pass it, if it halves the journal or lets it take records again |

A holder that the role can't do without still takes what was sent before its owner heard that it is full. Until that commits, the role could not be deleted.
It also catches up with all that it had fallen behind with, which can take it past half of its disk.

**Tests.** Six in `peer`'s `wire/space/journals.rs`, `a_checkpoint_is_due_before_garbage_has_taken_its_room`, `roles_that_grew_until_they_were_refused_leave_room_for_names`, and `a_full_peer_with_tiny_journal_files_catches_up` in the simulator.
The crash tests of checkpoints now count copies as parts. Live, a peer with 86 MiB of roles was lowered to 100 MB, and three quarters were deleted. It stayed at 86 MiB and chunks got 503. Now it shrinks, and they are stored.

**Cost.** A holder that is too small falls behind at half of its disk. Its roles stop growing while another holder is down. At that limit, a checkpoint may write 64 times the garbage that it frees. No format or message changed.

**Still open.** With no room for the remaining roles on the disk itself, nothing can be freed: every file has records that they need. For the same reason a folder that just fits a lowered size either passes it for a moment or never shrinks, and we chose the first.
The test of tiny files passes its 1,000 seeds. Of 600 more, none hung, but at 1581 and 1597 the peer passed its size. Its checkpoint took seconds, and records were taken until a few more starts left no room for the rest.
The cause was [found later](checkpoint-began-again-at-its-end.md). Refusing records once a checkpoint has come into the room for compaction did not end it.

**Wrong guesses.** That whole blocks were all that failed the test of tiny files. Seed 64 then failed, with pages so small that changes outran the checkpoint, and seed 259 showed the room that counted twice.
At first any records that left a role a byte smaller could use the last room, and at seed 727 ordinary ones did. We blamed the room for compaction, to no effect. They must now free half of what they take.
One test first expected a role to be refused for good beside a dead holder and a small one. It went on growing, as that fabric has a fourth peer.

## Found afterwards

An independent test of these mends found two outages. [The first](checkpoint-filled-one-disk-of-a-pool.md) and [the second](refused-copy-hid-a-deletion.md) were mended later.

- **A regression on pools.** Three peers each had a mergerfs pool of two disks of 80 MiB, with `category.create=mfs` and `minfreespace=60M`. Six roles grew to 58 MB. The checkpoint then filled one disk, and no call or deletion worked, in 4 runs of 4. All spare files lie on one disk, the checkpoint is one file, and the budget counts the pool's sum. With mergerfs's defaults it takes about 4 GB of roles. To try: remove a checkpoint that meets ENOSPC, and take how far it got for the room. The mends stay, since the bugs that they end need no such pool.
- **A small holder keeps deleted roles.** On volumes of 80, 250 and 250 MiB, six roles grow to 85 MiB, the large peers restart in turn, and all roles are deleted. The small peer stayed full for 300 s. A refused copy's partial state seems to be taken up and renewed by each later pull.
