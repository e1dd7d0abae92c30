# A stray that had lost its views undid a restore

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** A host of the abandoned history had one bad bit in its journal of views. It joined, and its takedowns and deletions erased what had been acknowledged since the restore, under `healthy`.

**Cause.** Only that journal named a folder's [history](old-folder-undid-a-restore.md), so one with no view passed for empty.

**Fix.** An admitted peer also keeps its history as the name of an empty file. A folder with chunks or roles is bound by that, and to the first history if it has none. One that begins without data is noted as free until its peer is admitted, since the data's first files come before that.
A marked folder that has lost its views now takes none from a stray either.

**Test.** `a_stray_that_has_lost_its_views_brings_no_data_into_a_restored_fabric`, in which a sound member also gets over that loss.

**Cost.** One empty file in each folder of a restored fabric. A member that loses both it and its views must be emptied.
