# A restore used a dataset's revisions again

**Found by** an independent test of recorded requests.

**How it showed.** An editor read revision 2. The fabric was restored to revision 1, and somebody else published. The editor's `?keep=1&revision=2` then retired that version.

**Cause.** Only [the numbers of versions](../backups/restore-reused-a-datasets-numbers.md) skipped at a restore.

**Fix.** The first change after a restore skips revisions in the same way. Until then the revision names the contents that it always did. It costs nothing.

**Also checked.** A draft's id can be used again, but its commit is audited anew, and rests on a revision.

**Test.** `a_restore_gives_no_version_of_a_dataset_a_forgotten_ones_number` compares revisions too.
