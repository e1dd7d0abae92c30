# A folder that was left behind kept its boot record

**How it showed.** An independent tester on live peers attacked [the fix for a copy from a fabric of one](copy-from-a-fabric-of-one.md). It moved the sole peer to a copy of its folder, grew the fabric, and went back to the original. That decided a view by itself, and denied acknowledged writes.

**Cause.** A boot record belongs to a folder's inode, so the original's stayed valid while the copy ran on. The first fix had spared a peer with such a record its 3 s of listening.

**Fix.** A sole member always listens. And a link beside the records names the folder on which the peer last started on that machine. Any other folder's record is void, so its vote is doubted in any roster.

**Tests.** `the_folder_that_a_sole_peer_left_behind_decides_nothing_though_it_has_a_boot_record` and `a_start_on_another_folder_voids_the_record_of_the_one_left_behind`.

**Cost.** A fabric of one pauses for 3 s after a crash too. A second process under a running peer's name, on its machine, costs that peer its record.

**One move to another machine is safe.** A start there can't void the record, but the moved peer's vote is doubted until a view admits it. So the quorum of that view shares another member with any majority.
The folder left behind can only help to decide the same view again, and that view makes it blank. `one_folder_left_behind_decides_no_view_again_whoever_was_down` tries 800 schedules.
An earlier test showed a fork here, but only because it let the moved peer keep its process, and so its trust. A review of the argument found that. A virtual machine that is cloned with its memory, and run twice, does fork in that way, so that test stays as `known_issue_a_machine_that_is_cloned_with_its_memory_still_has_a_trusted_vote`.

**What stays.** Two cases take that other member away, and each has a test:

- A peer is declared lost so that the moved one can be admitted, and later returns beside the folder left behind, while the third is down: `known_issue_a_folder_left_behind_forks_the_views_with_a_peer_that_was_declared_lost`.
- Two peers move together, and both go back: `known_issue_two_folders_that_were_left_behind_together_fork_the_views`.

In both, nothing has touched the two folders or their machines since the move, and nothing reaches them from the third peer. So they are exactly two peers that restart beside a dead third, which [must go on](orderly-stop-erased-the-boot-record.md).
Nor can the move be refused: its start looks like one after a reboot. Trusting no record would end the forks, and stop the fabric whenever one of three restarts beside a dead one.
