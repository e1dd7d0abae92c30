# A move left its source able to run

**Who found it.** A review of weakened promises, and an independent test that showed it on real processes.

**How it showed.** Three peers moved together, and their old machines started again. Both fabrics acknowledged writes under `healthy`.

**Cause.** Nothing in a move touched [the old folder](folder-left-behind-kept-its-boot-record.md). The manual's last step was to delete it, which people put off until the new one works.

**Fix.** A move now begins with `selvedge vacate`, and no peer starts on a folder that has its mark. The copy has the mark too, until the operator deletes it there. So a move that stops at any step leaves at most one folder that runs.

**What stays.** A plain copy without the command. Its old folders, cut off from the new ones, have exactly the inputs of peers that restart after an orderly stop, which must go on.
Distrusting boot records would not end it, since three old folders of three are then a fabric after a power cut. `known_issue_an_unvacated_folder_forks_the_views_with_a_peer_that_was_declared_lost` and
`known_issue_two_unvacated_folders_that_were_left_together_fork_the_views` show it. Copies of the founders' first folders are the same case.

**Test.** `a_vacated_folder_starts_no_peer_and_its_copy_does`.

**Cost.** One more command in a move.
