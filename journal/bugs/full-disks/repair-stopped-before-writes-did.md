# A replaced disk in a full fabric never got its last chunks

**How it showed.** An independent tester on live peers emptied the folder of one of three full peers. It stopped 81 of 2,051 chunks short, with more room than its fellows, and said `refilling` for good. In a second case a peer joined a full fabric, the others gave it slots, and writes were still refused 90 s later.

**Cause.** Clients' writes went on down to the reserve, but repair stopped when the disk called itself full, one margin earlier. And a full disk was sound again only with two margins free. Between one and two, it stayed full for ever at a level at which it had taken writes.

**Fix.**

- Repair goes on until a body does not fit, and resumes once that body would. It may take a sixteenth of the base more than clients may, since the same chunks need a little more room on one holder than on another.
- While a body does not fit, a segment is compacted for a sixty-fourth of garbage. A refill leaves its records of names among the bodies.
- One margin is enough to be sound, once it has been free for 5 s.

**Tests.** `a_replaced_disk_in_a_full_fabric_gets_back_all_that_it_held` and `a_disk_that_was_full_is_sound_again_at_any_level_at_which_it_was_sound_before` in `peer`'s `wire/space.rs`, and `a_wanted_body_that_does_not_fit_makes_a_little_garbage_worth_compacting` in `store`'s `bad_disks.rs`.

**Cost.** What repair takes of the reserve is lost to roles' growth, up to 256 KiB at a size of 64 MiB and 8 MiB from 2 GiB up. The room for compaction, names and votes is untouched. A peer that fills downloads one window of bodies in vain. No format or message changed.
Another tester saw a disk within half a MiB of that level go full and sound again every 25 s, as its role journal grew and was compacted. That costs views, and no request failed.

**A wrong guess.** The first and third changes alone sufficed for chunks of 30 kB, but left out 449 of 56,781 chunks of 1 kB. Four segments held names, each just under the sixteenth of garbage that compaction asked for.

**Still open.** With chunks of a few hundred bytes, a disk that was full to its last byte stays about 0.5% short: 790 of 159,693 chunks of 300 bytes live, where it was 10,003. The store counts each name at its largest cost, and with such chunks that error hides the garbage, so the earlier compaction misses it. Counting exactly would change what every compaction decides, and compacting with no known gain could go on for ever. Its test has passed since compaction [copies in long runs](../../decisions/disks/large-stores.md).
That tester also left a replaced disk 7 to 15 chunks short, where it was 54, by growing roles to their limit after the fabric had filled. That raises the reserve by more than repair may take of it. Dropping a pin ends either case.
