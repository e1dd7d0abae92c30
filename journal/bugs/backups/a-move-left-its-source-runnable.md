# A move left its source able to run

**Who found it.** A review of weakened promises, and an independent test that showed it on real processes.

**How it showed.** Three peers moved together, and their old machines started again. Both fabrics acknowledged writes under `healthy`.

**Cause.** Nothing in a move touched [the old folder](../views/folder-left-behind-kept-its-boot-record.md). The manual's last step was to delete it, which people put off until the new one works.

**Fix.** A move now begins with `selvedge vacate`, and no peer starts on a folder that has its mark. The copy has the mark too, until the operator deletes it there. So a move that stops at any step leaves at most one folder that runs.

**Without the command,** [the copy holds back](copies-hold-back.md).

**Test.** `a_vacated_folder_starts_no_peer_and_its_copy_does`.

**Cost.** One more command in a move.
