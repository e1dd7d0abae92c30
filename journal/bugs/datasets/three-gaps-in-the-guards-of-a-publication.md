# Three gaps in the guards of a publication

**Found by** an independent test of the catalog's new guards, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A slow run had read a spoilt file. That was put right and published, which gave `obs@1` again. The slow run then retired `obs@1` | Only a new number overtook a run | The catalog notes its last commit that changed nothing, and that overtakes each tree read before it. A second look says at which revision it began |
| A writer committed onto a stray tree, the operator retired the stray version, and the next `keep` destroyed the good one | The next kept version, if an edit, passed for an edit of the one to retire | A version notes that a whole tree was retired from before it, and is then judged by its size |
| `token create --out ci.cred` was published, and so was `fabric.json` with the admin's token | Only files called `*.toml` were opened | Each file is judged by its first bytes as it is read, also a commit's single file. `fabric.json` is known by its name and its start |

**Cost.** A second look takes one more question. Credentials under another name are refused only when the reading reaches them, so other files may have been stored.

**Limits.** An archive over HTTP and a Python mapping are not searched. Nor is `fabric.json` under another name, or as a commit's single file.

**Tests.** `a_run_that_changes_nothing_overtakes_too` and `an_edit_speaks_only_for_what_edits_have_taken` among the trees' tests, and both tests of `no_slip`.
