# Restores by earlier releases had no name

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** The last release restored a fabric, which was then upgraded. A folder of the abandoned history was admitted, and erased 15 of 20 chunks that had been acknowledged since. A host of the restore that first started after the upgrade was shut out for good.

**Cause.** Those releases stored no [history](old-folder-undid-a-restore.md), so the restored fabric counted as the founded one.

**Fix.** The skip shows in the view's number. Every one went past 2^24, which a fabric would need three months at two views a second to reach. A folder with such a view and no history belongs to one history that stands for all those restores.

**What stays.** Two such restores stay alike. Take a folder with view 130 million, beside a fabric in view 131 million. The fabric may have gone back to a backup from before that view, and the folder is a stray. Or the folder is the backup's own, and a sound member by that release's rules.
No folder records which backup it was, nor where the skip landed once its journal has been compacted, so waiting brings nothing. The operator can settle it: a backup and a restore with this release begin a history of their own.

**Not chosen.** Refusing a folder that is thousands of views behind would end a sound peer that was long away. Looking for edits that one view has and the other lacks would miss a stray that differs only in its data, and can't say which side is real.

**Tests.** `a_restore_by_an_earlier_release_keeps_a_stray_out_and_takes_its_own_late_host`, and the expected failure beside it.

**Cost.** In such a fabric, datasets' numbers jump at the upgrade, as after any restore. A folder that has missed the skip, or lost its views before the upgrade, must be emptied.
