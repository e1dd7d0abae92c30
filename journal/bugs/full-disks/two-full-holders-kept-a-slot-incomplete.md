# Two full holders kept a slot incomplete

**How it showed.** A refilled slot's survivor and stand-ins filled up, and each lacked a chunk. The slot stayed incomplete though both missing holders were back, even if they or other peers had room.

**Cause.** A move brings one holder, and in an incomplete slot it ended only when two of the next holders had everything. So the first holder with room could never get in.

**Fix.** Such a move may end on the incoming holder's word alone, by the edit `Shift`, which restores no missing holder. The next move then has two holders with everything. If the missing holders are full too, the planner brings in peers with room first, and gives up a move that waits for bad disks as soon as there is a better one.

**Tests.** In `view`'s `planning.rs`: `in_a_full_fabric_two_missing_holders_make_a_slot_whole_without_its_survivor`, `a_slot_whose_holders_are_all_full_is_made_whole_on_peers_with_room`, `a_slot_that_no_two_disks_can_hold_waits_until_peers_with_room_join` and `a_survivor_makes_way_for_a_missing_holder_only_once_two_have_its_data`.
In the simulator, `a_refilled_slot_whose_holders_all_fill_up_runs_its_roles_on_others`. Its check of moves lets two holders lack a chunk only if both stay with bad disks, nobody is restored, the incoming holder has it, and the move leaves it on two disks of the holders and the missing, or on as many as before. That catches `planner-shift-restores` and `planner-shifts-before-copy`.

**Cost.** One more edit, under rules 3.

**An option that lost.** Restoring the incoming holder in the same move. The two that lack its chunks would then be a quorum that denies them.
