# Folders that were left without `vacate` forked the fabric

This fix failed, and [another](copies-hold-back.md) has replaced it and its tests. The proof below is wrong too: the copies can wait for an operator.

**Who found it.** An independent test of suspected losses, on real processes. [`vacate`](a-move-left-its-source-runnable.md) helps only those who run it.

**How it showed.** Three peers of three were stopped, copied and started elsewhere, and their old machines started again. Both fabrics acknowledged writes.
Two of three did the same behind a cut, and when the sides met, the sound peers exited.

**Causes.** A boot record shows that a folder has forgotten nothing, and not that no copy has voted since. And old folders know none of the new addresses, while nobody dials the old ones.

**Fix.**

- A copy reads its source, and the file system notes that. If the journal of views has been read since its peer last ran, its vote is doubted whatever the boot record says. Two of three are then no quorum, and nor is one beside a peer that was declared lost.
  The journal records the finding, since the start's own write hides it from a service manager's next try.
- If most members restart at new addresses, each goes on knocking at its old one, and a process of its name there exits. A folder that may have been copied waits 3 s before it votes, so the knock comes first.
  That also ends the second copy of a fabric of one, and first folders that are started where the founders were.
- If old folders have run behind a cut, they are the ones to exit when it heals. The knock shows no view, so neither side fetches the other's.

The mover first confirms its view, or one that was replaced at its old address would end its successor. It spares a folder that may have gone on before the move, or a stray copy would end the real fabric.

## What no protocol can do

Take two runs. In one, all peers stop, their folders are copied for a backup, and they start again. In the other, the copies have also started, behind a cut. The old peers have the same disks, clocks and messages in both, so they act alike, and in the first they must go on.
The copies can't be the ones to wait, since to them a cut looks like old machines that were scrapped. Only a write to the source tells the runs apart, which is `vacate`.

The same holds for copies of the first folders, whose inputs are those of the founding, and for two copies of a fabric of one. Making the founding a separate command only moves the question to whoever gives it twice.

A snapshot, a reflink or a volume with `noatime` leaves no trace. Two such folders of three are then exactly two peers that restart after the third has died. They could wait for it, but then a majority with whole disks would never serve after a restart, without `declare-lost`.

## The rest

**Wrong guess.** An earlier entry held that any old folder has exactly the inputs of a peer that restarts. It overlooked the times of access.

An independent test of the first fix found three more, each of which now has its test.

- The knock spared only a *process* that was older than the move, so a stray copy ended each real peer at its next restart. Now the folder counts. It exits only if it is as the mover left it, or recorded at a later time that it had been copied.
  A mover that meets any other stops knocking, and logs the fork. So old folders that were copied unseen, forked behind a cut and restarted there go on running.
- A backup of running peers cost them their boot records until the next view. A read after which the peer has run on no longer counts.
- A change made beside it took any folder without `OWNER` for empty, and made a shared one private.

A second independent test found that the first two of those were incomplete.

- **A stray copy still ended a real fabric that had crashed once.** "As the mover left it" meant "in the same view", but a fabric takes writes without a new view.
  A mover whose folder was not stopped in order now names the time at which its chunks or roles were last written, and the other's must be the same, or the same in whole seconds if the copy kept no more.
  "No later" would not do, since a copy of an old copy can have new times. So crashed folders that were copied without their times are no longer turned away, and the fork is only logged.
  A peer that ran on but wrote no data before its crash still has the folder that was copied, and exits. Telling it apart would take a steady write to an idle disk. Both are known issues.
  The test is `copies_end_crashed_peers_only_if_those_have_written_nothing_since`.
- **An earlier read hid the copy, and two old folders forked the fabric.** The start passed over a time of access from before its boot record's date, and `relatime` notes only the first read after a write.
  A running peer now sets that time back within a second, on a thread of its own since a disk may hang, and the record's date is gone. A read in the last second before a crash counts as a copy.
  This changes the file's `ctime`, which `tar` reports if it is still reading. `a_read_of_the_votes_counts_as_a_copy_only_if_the_peer_has_not_run_on` now has no write between its two reads.

**Not chosen.** A wait for every start that has no running member beside it would cover snapshots within reach, and add 3 s to every recovery from a power cut. They now exit at the first knock, and can act until then.
Knocking after every change of address would have each home dial a stranger for weeks.

**Also checked.** The disk's probe read the journal, and would have passed for a copy. It now leaves no time of access. A restore records no move, and a knock from another history is ignored, so a rehearsal ends nothing.

**Tests.** `moves.rs` in membership's `fabric`, `the_folders_that_a_whole_fabric_has_left_behind_unvacated_exit_before_they_decide_anything` on live peers, and `a_copy_of_the_votes_shows_until_they_are_written_again_and_a_probe_does_not`.
`a_rehearsed_restore_leaves_the_real_boot_records_valid` copied three stopped folders and then wanted a view from two, which is this very fork. Its fabric now runs between the backup and the rehearsal, as in the manual.
The live test failed in 1 run of 18, because an old folder got the moved fabric's views before the first knock and exited as "already running". It had decided nothing either, so the test now takes both causes.

**Cost.** After a backup of stopped peers, or anything else that then reads their folders, the fabric starts 3 s later and needs the votes of a power cut: all three of three. A fabric that has moved dials each old address once a second for 30 days.
