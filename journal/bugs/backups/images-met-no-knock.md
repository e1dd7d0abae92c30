# Images forked the fabric within reach

**Who found it.** A review of changed tests, and independent tests of [copies that hold back](copies-hold-back.md) on real processes.

**How it showed.** Three stopped peers went on from snapshots at new addresses, and the old machines started again, with no cut. Both sides acknowledged the same index, and all six ran on. So did plain copies on mergerfs, and on volumes with no times of birth.

**Cause.** That fix deleted [the knocks](unvacated-folders-forked-the-fabric.md), on the ground that a copy knows itself. An image does not, and the old folders know none of the new addresses.

**Fix.** Copies that know still hold back, and so never knock. For the rest:

- A start at a new address asks at its listed one, and casts no vote while a process of its name answers there.
- If most members have moved together, each knocks at its old address twice a second for 30 days. A process of its name there exits if its folder was as the image has it, or went on only later.
- A start that meets no running member waits 1 s for a knock before it votes. Only a first folder that was made in the last 5 s does not.

No file's times are read, which is where the first knocks went wrong. A folder instead records the views from which its fabric started again, and when. A peer that restarts beside running members is never ended.

**What failed.** Asking those that a start knows can't be enough, since old folders know only each other. Having the core wait at every start broke `a_peer_that_is_still_alone_starts_at_once` and two tests of grace times, whose restarts are instant.
The core can't tell how long its folder lay unused, so the host says when to wait. A live host can't tell either, and always says so. The simulator has no images and never does, so its whole restarts are 1 s quicker than real ones.
Skipping the wait for a folder that was written just now would let through the second start of one that has just been turned away.

**What stays.**

- Images and originals that can't reach each other, and a first knock that takes over half a second. The later side exits when they meet, and what it has acknowledged is lost.
- The knocks end [after 30 days](#movers-that-forgot).
- If the originals had a view after the image was taken and before it ran, nothing says which side should give way. Both run on, and the mover logs that. Such an image is a backup that was put back without `restore`.
  Take two runs with the same disks and messages. In one the images are a forgotten rehearsal, and in the other they have been the fabric ever since a fire. Ending either side ends the real fabric in one of them, and both have acknowledged writes that the other lacks.
- Originals that all crashed, with no view since the image, are to a knock just what a move leaves. They exit, with their data whole and a cause that names both possibilities. Comparing the files' times spared some of them, but missed every fork whose copy had lost its times or started twice. One stopped side is better than two that acknowledge.
- Old machines that start on empty folders keep a moved fabric from starting. Having those not answer a mover's question did not help, nor did taking all knocks out, so the cause is older, and untraced. In the model the movers go on waiting after those have stopped, until they restart.

**Tests.** In `moves.rs`, `old_folders_that_were_copied_unseen_exit_at_every_start_within_reach` and `a_fabric_that_has_moved_turns_its_old_and_first_folders_away_before_they_vote` are back, with the tests beside them. `images_decide_nothing_within_reach_of_originals_that_start_about_as_soon` is new.
On live peers, `the_folders_that_a_whole_fabric_has_left_behind_exit_though_their_copies_could_not_tell`.

**Cost.** A whole fabric's start takes 1 s longer, as does each start of a fabric of one. A restart beside a running member does not. Movers knock after `vacate` too. One new message, and one record in the journal of views.

**A regression.** An independent test restarted two of three twice, 0.7 s apart, and views then waited for the third. A process that ends before it is admitted leaves no boot record, and the wait had widened that gap to a second.
A stop now sits the wait out, for 2 s at most (`a_stop_during_the_wait_for_a_knock_leaves_a_boot_record`). That first counted from the peer's own start, and a later test stopped two that had started over a second apart. It now counts from the stop, so a peer that waits alone takes 2 s longer to stop. A kill in that second [no longer costs the record](an-unadmitted-start-spent-the-boot-record.md) either.

**Earlier releases' folders did not wait.** An independent test upgraded and moved a fabric in one step, and the old folders acknowledged a call before the first knock. The upgrade renews the label, whose age was taken for the folder's. That age is now read first (`an_earlier_releases_folder_does_not_pass_for_a_new_one`). The first start after an upgrade so takes its 1 s too. Live, 4 of 4 then acknowledged nothing. One that was founded, upgraded and moved within 5 s still passed for new.

## Movers that forgot

**Who found it.** An independent test on real processes.

**How it showed.** After a move, two of three movers got empty folders in turn. The old machines started again, and two of them forked the fabric with no cut. Removing the movers did the same.

**Cause.** A mover's old address was only in its own folder.

**Fix.** Each mover has views list its old addresses, and a process takes those up as it is admitted. For a member that was removed, one that is up knocks in its place.

**Not chosen.** Each mover knocking at all the old addresses. That fails once all have new disks, and costs the square of the roster. Nor may anybody knock for a member that is only down: its successor may start at the old address on an empty folder, and would be turned away.
At first the list also followed each twin that was turned away. That made a view of it, which a test of a healed cut forbids.

**Tests.** `old_folders_are_turned_away_though_all_movers_have_new_disks`, the same `..._were_replaced_by_new_names`, and `a_mover_with_a_new_disk_may_return_to_its_old_address`.

**Cost.** A view or a few after a move and again 30 days later, and about 20 bytes for each mover in between. A fabric that never moved sends nothing new.

**It is incomplete.** An independent test of this fix forked the fabric with the old folders of movers that were down, and of one that had moved on an empty folder and so never knew its old address. After a restore the knocks are of another history, and are ignored.
No mend was built. Knocking for a member that is down could spare an empty successor by its lack of a view. But it would turn away that member's old folder, which the manual lets an operator start in its place, and which may have the last copy of a chunk. Having the movers list the empty one's address looks safe, and is untried.

**The 30 days stay.** The old folders know no new address, so only a knock can tell them from a fabric that restarts, and it must come within their wait. Dropping the limit works, but then each mover dials what is by now a stranger's address twice a second for good, with nothing to end it.
Slower knocks would need a wait that grows with the time that a folder lay unused, and no folder knows that: a fabric that had run for a year would have to wait as if it had lain for one. `vacate`, or deleting the old folders, has no such limit.
