# The copy holds back, and not the original

**Who found it.** Reviews and independent tests of [the first fix](unvacated-folders-forked-the-fabric.md) for moves without `vacate`, on real processes.

**How it showed.**

- Stray copies ended real peers that had crashed and written nothing since the copy.
- After a backup of stopped peers, two of three decided no view, which broke P42.
- Crashed folders forked the fabric within reach if the copy had not kept their times, or if the copies started twice before their first view.
- Behind a cut, a whole fabric's old folders always forked it.

**Cause.** That fix let the copies run, and had the original guess from its files' times whether it had been succeeded. A backup and a move leave the same original, so each guess was wrong for one of them. Three rounds of special cases only moved the error about.

**Fix.** The copy is the one that can know. A folder notes its own time of birth in a file's name, which a copy takes along unchanged.
A copy at another address is a newcomer: it neither votes nor proposes. So every view is decided by originals, and whichever of them start again have forgotten nothing. A majority that stays admits a mover as before.
If none stays, the copies wait for the operator's word: `vacate` before the copy, `restore`, or deleting the file. No peer is ever told to exit for a copy that was not admitted.
The times of access and of writing, the thread that reset them, the knocks, their messages and their record are all gone. The knocks [had to come back](images-met-no-knock.md) for copies that can't tell.

A copy also asks for its place only while the fabric has a majority without it. At first any admitted member's answer was enough.
A live run then showed two originals of three, which restarted beside a lone survivor, voting their own copies in and exiting (`originals_that_a_survivor_waits_for_do_not_vote_their_copies_in`).
A majority that the survivor only remembered was not enough either, so it proves one anew for each question.

`vacate` first deleted the file. An independent test copied in two passes, as with `rsync`, and the first pass's file stayed. So it now changes the file's length.

**Wrong guess.** The first entry proved that the copies can't be the ones to wait, since a cut looks like scrapped machines. It forgot that the operator knows which it is.

**Not chosen.**

- Refusing every such copy at its start. That is simpler still, but the last release's move of one peer would stop working.
- Holding a copy back at its peer's own address too. A new disk or a moved `up` folder would need the operator, and so would every power cut on a file system that keeps neither times of birth nor inodes.
- The machine's id as part of a folder's identity. That was built, and caught snapshots on other machines. But an independent test showed that volumes which came back on new machines, uncopied, then waited for good, against P50.
- The file system's id. On XFS it is the device's number, which a reboot may change.

**With no time of birth.** An independent test found that mergerfs gives none, and numbers a folder by its path or by the order of look-ups. So a copy passed for the original, and a remounted folder for a copy, which waited for good.
The note now names the label's inode and its time of change, which no copy can keep, and a folder is a copy only if both differ. The time alone would make a copy of every folder that a container's start has given to its user with `chown`.
A copy whose label happens to get the same inode, as on a fresh volume, still counts as an image. A remount together with a `chown` changes both, as an independent test showed, and such a folder still waits. Taking it for the original would do the same for every copy there. The test is `without_a_time_of_birth_only_a_new_inode_and_a_new_time_together_show_a_copy`.

**Also mended.** A folder that is emptied under its peer gets its note back with its label. A copy that waits says why in `/readyz`, and `status` names it if a member that it has asked answers. If none does, `status` points to the seed.

## What no protocol can do

**Images.** In one run, most machines lose power and come back at new addresses. In the other, their disks are imaged meanwhile, and it is the images that come back. Every byte that a peer can read is the same.
P50 has the first run go on unattended, so the second does. Then the originals start behind a cut, with the inputs of a plain power cut, and must go on too.
Waiting is no way out, since in the first run nobody will ever answer at the old addresses. Asking the operator means asking in both runs, which is giving up P50. Within reach, [knocking](images-met-no-knock.md) stops the later side, but can't tell which is real.
The same goes for a snapshot, which looks like a volume that has moved, and for a folder that no start of this release has noted. A copy at its original's address could be held back, at the price above.

**First folders.** A second founding has the disks, credentials and messages of the first, so it succeeds if that did. No write can mark a copy that was made before any process ran.
A separate order to found would be one more of those same inputs: whoever, or whatever script, installs first folders believes that this is the founding.

**Tests.** `moves.rs` in membership's `fabric`, above all `copies_of_a_whole_fabric_decide_nothing_and_end_no_original`. On live peers, `unvacated_copies_of_a_whole_fabric_decide_and_acknowledge_nothing_until_an_operator_says_so` and `a_backup_of_stopped_peers_leaves_their_boot_records_valid`.
`a_rehearsed_restore_leaves_the_real_boot_records_valid` is as strict again as before the first fix.

**Cost.** A move of half the peers or more without `vacate` now waits for the operator, and each copy says so after 15 s. So does a reboot of most peers into new addresses, if their file systems keep neither times of birth nor inodes.
