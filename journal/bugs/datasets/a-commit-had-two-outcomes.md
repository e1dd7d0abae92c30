# A commit was told an outcome that it did not have

**Found by** a checker of recorded histories, an independent test of datasets, and one of suspected losses.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, a commit got 201 and another's version | Drafts' numbers did not skip, and any edit with that number passed for a repeat | They skip, and a version records its edit's digest |
| A second try with one key got "nothing was published", beside the first one's version | The receipt was read once, before the upload | A draft has its key from the start. Each refusal passes `settle`, which says whether another try has made a version or still may. The answer is then that version, or "unknown" |
| A commit to a path of its own got `conflict` | Its base was freed during its upload | An edit's draft holds its base's pin. A base that can't be read is no conflict |
| Python's commit went on at a second gateway, and overwrote one that had come meanwhile | Each try took a new base | A later try says how long ago the first began, and the catalog gives the version of that time |

**Wrong guess.** To have Python read the latest number first and pass it as `base`. That read waits at the same dead gateway, and with `keep` 1 the base is often retired before the upload.

**Cost.** After a try that died, a refusal under its key is "unknown" for up to 40 s. If no version from before a retry is kept, that conflicts wherever it replaces or deletes a path.

**Tests.** In the trees' `edits.rs`: `a_draft_from_before_a_restore_…`, `a_try_that_its_own_key_…`, `no_refusal_is_final_…` and `an_edit_that_began_amid_a_walk_…`. In Python, `test_a_commit_that_goes_on_elsewhere_conflicts_from_its_first_try`.
