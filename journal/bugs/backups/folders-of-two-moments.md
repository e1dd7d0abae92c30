# A restore took folders of two moments

**Who found it.** A review of weakened promises, by reading.

**How it shows.** If all holders of a slot are restored from before a write, and another host from after it, the fabric denies that write and may keep later ones that rest on it.

**What is checked.** `restore` sees one host, so the peers must compare. The later folder's view lists processes that an earlier folder never had, whenever a stop lies between them, as between any two of the manual's archives.
Such a folder already counted as lost, so the fabric waits and denies nothing. Its peer now says that the backups differ, where `status` alone would lead the operator to `declare-lost`.

**What no protocol can do.** Snapshots of processes that ran on. In one run a slot's holders are copied and take a write, other hosts take a second write, and then those are copied. In the other run there is only the second write, and all are copied after it.
The first write touches no other host, so the folders are the same in both, and the second run must restore. Whatever the peers note in the background, both writes fit between two notes. Only a write that waits for every disk of the fabric would leave a trace.
Waiting is no way out, since the folders are all that is left. Nor is asking the operator: `restore` is already their word that this is one backup.

**Not chosen.**

- A date that idle peers keep writing. It would keep every disk busy for ever, and still miss moments that are closer than its period.
- Counting a folder as lost if it is some views behind. A slow peer in a sound backup is too, and a calm fabric makes no views.

**Also checked.** [Pins' ids after an unmarked restore](pin-ids-after-an-unmarked-restore.md). Both histories start from the same disks, so only chance or a clock can keep their ids apart, and no width makes that certain. It is unchanged.

**Tests.** `folders_of_two_backups_with_a_stop_between_them_deny_nothing_and_say_why`, and the expected failure beside it. That first lacked the second write, without which its result is a sound restore of the earlier moment.

**Cost.** None.

## A late host from a later backup

**Who found it.** An independent test of the operator's tools, on real processes. The last release has it too.

**How it showed.** Four hosts were restored from Monday. The fifth had Tuesday's archive, and started after them. It was admitted with no warning, and its takedowns erased chunks that had been acknowledged since.

**Cause.** Only the earlier folder compared. The later one took the skip from any member with a majority, and knew the process that this listed for it.

**Fix.** One backup's folders share every view up to their own. So a marked peer refuses a restored view that lacks its own name, or lists another process as admitted in those views. It says why and stays out, but does not exit: the other side may be a leftover of an earlier restore.

**Test.** `a_late_host_from_a_later_backup_stays_out_and_says_why`. **Cost.** None.

**It was incomplete.** Once every peer had started again, the late host's on an empty folder, no view showed anything from before the skip. An independent test found the same with no empty start, if the late host's process is one and the same in two paused snapshots.
Comparing only the peer's own entry had been tried first, and missed any host that had started empty.

**Second fix.** The skip now keeps each member's process and the view that admitted it, and a late host compares those too. So it is judged as if it had come right after the skip, and no sound archive is refused that was not before.
One witness would be smaller, but the peer that asks for the skip need not be the first that was admitted, and one takedown's view is enough of a difference.

**Tests.** `a_later_backup_stays_out_though_every_peer_has_started_again_since_the_restore`, and `a_late_snapshot_joins_peers_that_have_restarted_since_the_restore_only_if_it_is_no_later`.

**Cost.** About 12 bytes for each member in the views of a restored fabric.

**What stays.** An earlier release's skip kept nothing, and the upgrade restarts every peer, so nothing is left to compare.
