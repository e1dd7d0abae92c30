# A restore took folders of two moments

**Who found it.** A review of weakened promises, by reading.

**How it shows.** If all holders of a slot are restored from before a write, and another host from after it, the fabric denies that write and may keep later ones that rest on it.

**What is checked.** `restore` sees one host, so the peers must compare. The later folder's view lists processes that an earlier folder never had, whenever a stop lies between them, as between any two of the manual's archives.
Such a folder already counted as lost, so the fabric waits and denies nothing. Its peer now says that the backups differ, where `status` alone would lead the operator to `declare-lost`.

**What stays.** Snapshots of processes that ran on. Take one run in which the holders are copied, take a write, and then the other host is copied. In a second there is no write, and all are copied at the later moment.
The write touches no other host and an idle peer writes nothing, so the folders are the same in both, and the second must restore.

**Not chosen.**

- A date that idle peers keep writing. It would keep every disk busy for ever, and still miss moments that are closer than its period.
- Counting a folder as lost if it is some views behind. A slow peer in a sound backup is too, and a calm fabric makes no views.

**Also checked.** [Pins' ids after an unmarked restore](pin-ids-after-an-unmarked-restore.md). Both histories start from the same disks, so only chance or a clock can keep their ids apart, and no width makes that certain. It is unchanged.

**Tests.** `folders_of_two_backups_with_a_stop_between_them_deny_nothing_and_say_why`, and the expected failure beside it.

**Cost.** None.
