# A move onto two full holders ignored new peers

**How it showed.** In a full fabric of three, one peer was declared lost, and its slots began to move to the other two. The peer came back and three large ones joined. The slots still took no chunks, and would not have until the move's timeout of six hours.

**Cause.** A move to two holders needs both to have everything, and neither had room for what it lacked. Nothing ended a move whose reason had passed.

**Fix.** The planner cancels a move to fewer than three holders that needs a bad disk, once the target has more holders than that. The next move has three, and does not wait for bad disks that stay.

**Test.** `a_move_that_leaves_a_slot_on_two_full_disks_gives_way_to_new_peers` in `tests/views/disks.rs`.

**Cost.** None.
