# A folder that was left behind kept its boot record

**How it showed.** An independent tester on live peers attacked [the fix for a copy from a fabric of one](copy-from-a-fabric-of-one.md). It moved the sole peer to a copy of its folder, grew the fabric, and went back to the original. That decided a view by itself, and denied acknowledged writes.

**Cause.** A boot record belongs to a folder's inode, so the original's stayed valid while the copy ran on. The first fix had spared a peer with such a record its 3 s of listening.

**Fix.** A sole member always listens. And a link beside the records names the folder on which the peer last started on that machine. Any other folder's record is void, so its vote is doubted in any roster.

**Tests.** `the_folder_that_a_sole_peer_left_behind_decides_nothing_though_it_has_a_boot_record` and `a_start_on_another_folder_voids_the_record_of_the_one_left_behind`.

**Cost.** A fabric of one pauses for 3 s after a crash too. A second process under a running peer's name, on its machine, costs that peer its record.

**What stays.** A start on another machine can't void the record. The folder left behind and a peer that has been down since the move then look exactly like two peers that restart beside a dead third, which [must go on](orderly-stop-erased-the-boot-record.md).
A `known_issue_` test shows the fork. Trusting no record would end it, and stop the fabric whenever one of three restarts beside a dead one.
