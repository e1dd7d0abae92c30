# After a restore, a version's number named other bytes

**Who found it.** An independent test of the operator's tools.

**How it showed.** Publish, back up, publish, restore, publish: the last two were both `obs@2`.

**Cause.** The catalog counted on from its own record, which the restore had put back.

**Fix.** A new version's number is over a thousand times the view that [the last restore](old-folder-undid-a-restore.md) skipped to. Views' skips grow by at least two a second, so that allows for 2,000 versions a second of one dataset.
A skip that lands too low gives lower numbers, and the same ones only by rare chance.

**Not chosen.** Taking a jump in the catalog's generation for a restore. Generations also jump after a long life of many views, and numbers would then skip with no restore.

**Also checked.** Generations, effect numbers and pins' ids already skip. A draft's id lasts only for its publication, and chunks and files are named by their bytes. Numbers that a user's role hands out go back with its state.

**Test.** `a_restore_gives_no_version_of_a_dataset_a_forgotten_ones_number`.

**Cost.** In a restored fabric, new versions have twelve digits, also those of a new dataset.
