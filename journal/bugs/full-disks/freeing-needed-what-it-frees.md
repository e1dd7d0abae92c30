# A full fabric freed no retired version

**Found by** an independent test of datasets, and by a review of the design.

**How it showed.** Three peers of 64 MiB were filled with versions of small folders, and some were retired. The walk stopped part-way for good, other roles could no longer grow, and `status` said nothing. With 4,096 live pins, or one lost chunk, no walk ended either.

**Cause.** Freeing needed four things that it had no claim to.

| It needed | Now |
|---|---|
| Room in the catalog for a stack, the opened pages, and each page that it read | The owner goes through a dataset in its own memory, as one effect, the *audit*. The role notes only which datasets have arrived. Those turns may add 4 KiB to a role that can't grow |
| About 70 bytes on each holder for each kept chunk's new pin | Chunks leave 160 bytes free for each chunk under a role's pin, or 80 once it has such a record |
| A new pin | A catalog may always have two |
| An answer for a lost chunk | Its holders have the view add the new pin to the lost chunk's entry. So the loss stays listed, and a copy that comes back is kept |

A role may grow into that reserve, and an earlier release kept none. So there is a second rule. While roles have no room, the store compacts segments whose bodies have their pins recorded elsewhere. A copy lists all of a name's pins, so those records die. Any number of chunks can then move in the room of one segment. New pins no longer take the room that a running compaction needs.

A walk still waits for a lost *page*, since dropping the old pin would free what only that page names, and a former holder may yet bring it back. `status` names the version and the cause. Publishing the tree again, retiring that version or `accept-loss` ends the wait.

The expected failure asks that a later version under the same pin be freed meanwhile. That can't be safe: the lost page may name the very same chunks, and nothing else says what it named. What could be had is that later *pins* go on being dropped. The catalog would set the old pins aside with that dataset's versions, and leave a second audit waiting for the page. That was not built. It needs a third pin where only two are promised, and a new ending of audits, whose results are stored.

The calls of a walk that the last release left behind replay and end, and nothing waits for them.

**Tests.** `a_fabric_that_small_folders_and_a_role_have_filled_frees_a_retired_version`, `any_number_of_chunks_moves_to_new_pins_in_room_for_a_tenth_of_their_records`, `a_catalog_gets_the_pin_that_freeing_needs_though_all_are_taken`, and the two in `peer/tests/wire/datasets.rs`.

**Cost.**

- The reserve is a thousandth of a dataset of large files, and a quarter of one of 400-byte folders.
- A new owner begins the current dataset again, where the old walk went on from its stack.
- An audit takes up to about 50 MB of its owner's memory, outside the roles' budget.
- A peer that has no reserve may copy all its segments during a walk, some more than once.

**Not chosen.** A pin that inherits another's chunks, with a record for each *dead* chunk, needs no room for what is kept. But a chunk's pins only grow, which is what lets holders merge them in any order.

**Wrong guesses.** Folding first began as soon as there was a record to fold. It held new pins up, so each round moved a few hundred chunks, and a fabric that the last release had wedged moved 13,000 of 88,000 in 400 s. It now waits until pins have no room or stop coming, and that fabric frees in 15 s.

At ten times that size, with a million chunks on each peer, it freed in 177 s. But one holder had been folding while the other two took the last pins. A full holder frees without waiting to catch up, so it let about 30,000 third copies go, and had no room to fetch them again. Wanted bodies that don't fit now bring folding about too.

At first a count passed over a lost page. Its version then used 0 bytes, so retiring it began no walk for a day. Such a version now keeps its recorded size.

## At ten times the size that stuck

Three real peers shared three cores, with their folders in memory. One chunk of a kept version was overwritten on all three, and listed as lost. All 4,096 pins were taken.
Versions were published until one was refused, and so were single chunks of 20 kB. In the second row, a role then grew until it was refused too. A third of the versions were retired.

The times are until the catalog had dropped its old pin and every folder had shrunk by 15%, in one run each. In the last column, `5c587b5d` filled the fabric and retired the versions.
It freed nothing in 120 s, in any row. Its peers were then stopped and started with `3d6cbb52`, and got no further order.

| Each version | Each peer | Its chunks | `3d6cbb52` | After the upgrade |
|---|---|---|---|---|
| 10,000 folders with 5 kB each | 640 MiB | 230,000 to 240,000 | 24 s | 26 s |
| 100 files of 500 kB | 640 MiB | 7,200 | 2 s | 3 s |
| 80,000 folders with 400 bytes each | 640 MiB | 810,000 to 1,040,000 | 101 s | 152 s |
| 100,000 files of 4.2 kB | 5 GiB | 1,200,000 | 82 s | 134 s |

Each time, chunks and calls were taken again, the oldest and newest kept versions were fetched with every byte right, and the loss stayed listed. Nothing needed mending.
At a tenth of the third row, freeing also ended after calls of 20 kB, 400 kB or 1 MB had grown a role into the room for new pins.
