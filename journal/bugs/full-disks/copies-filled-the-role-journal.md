# Copies of roles filled a disk for good

**Found by** an independent test of the operator's tools.

**How it showed.** A peer got an empty disk of 100 MB beside 120 MB of roles, and copied 94 MiB of them. Deleting four fifths of the roles freed nothing there. Now and then, moves among full peers did the same.

**Cause.** A call may grow a role only while a checkpoint still fits. A copy only had to fit itself.

**Fix.** The copy of a role that is new to a peer waits until the next checkpoint fits beside it. A role that the peer has is kept up to date as before.

**Tests.** `a_disk_that_is_too_small_for_its_roles_keeps_room_to_compact_them` and `copies_of_new_roles_leave_room_for_a_checkpoint`.

**Cost.** A disk that is too small holds half as many third copies.

**A wrong guess.** The first rule still let one role too many in. We blamed copies that end together, but the slices of a record that was not yet whole were not counted.

**Not shown.** That this also ends the rarer case with moves, which was never traced. [Other ways](role-journals-that-could-not-shrink.md) to fill the journal were left.
