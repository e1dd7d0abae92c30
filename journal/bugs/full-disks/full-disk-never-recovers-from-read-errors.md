# A full disk never recovered from read errors

**How it showed.** In a full fabric, a peer's reads failed for some seconds. From then on it never caught up, kept the bytes of takedowns, and freed no space.

**Cause.** A body whose read fails is wanted until it has been read and written again. Those copies used up the room for compaction, and a segment that waits for one is never compacted.

**Fix.** Where the copy would take from the reserve, a body that reads back right is held again where it lies. That needs it to have been durable there, so the last batch before a restart is still copied. A full peer also went on naming the unreadable disk in `status`, since it makes no new search. It now names nobody.

**Test.** `a_full_disk_holds_its_bodies_again_once_it_can_read_them` in the store's `tests/bad_disks.rs`, and `a_full_holder_does_not_go_on_naming_a_disk_that_can_be_read_again` in `tests/repair.rs`.

**Cost.** On a full disk, a body stays on a sector that has failed once. The scrubber goes on checking it.
