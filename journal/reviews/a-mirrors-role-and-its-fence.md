# A mirror's role and its fence (53891a1f, a1326dfc to c2d966df)

## Changed tests

- **`test_a_download_goes_on_where_it_was_after_a_failover`**, for `known_issue_a_failover_begins_a_file_again`: accepted. The bound of 50 MB is the same, and a new beginning still misses it. It now compares bytes, and covers a miss too. It passes.
  Its timing is easier: it waits 12 s before the kill, where the old one did not wait. The manual allows a few seconds' work to be repeated, but notes come each 2 s, so 12 s would hide a much longer stride. The wait is below the 30 s after which the first owner would resume by itself.
  It does not change the file at the failover. The simulated origin never sets `may_resume`, so no sweep resumes a download either.
- **`sweep/misses.rs`**: stricter. The first read after `sync` must be right, where one read used to be thrown away. The rest serves the new errand. Its final reads ask for whole files after all fetches have ended, so it can't show the third fault below.
- **`two_publishers_both_get_a_version_and_a_refused_one_gets_none`** gives `--allow-shrink`, which the new rule for `keep` calls for. Its assertions, and that of the changed line in `trees/catalog.rs`, are as before.

## What held, on real processes

- 30 downloads of about 16 MB, whole and on a miss, through a kill, a pause and a restart of all peers. 18 had their owner hit. Origins kept or changed the file, gave no `ETag` and ignored `If-Range`, or ignored `Range`. No file joined two editions.
- 63 races of `remove`, `add` and `set --private` with runs and misses: no version after `remove` or `add`, nothing reopened, and no publication retired by a miss.
- Downloads ended within 2 s of `remove` and `add`, in 4 of 4 cases.
- After an upgrade, unchanged files were not fetched again, and whole mirrors applied a pending `--private`.

## What did not, at c2d966df

1. The leave of `sync --allow-shrink` outlasts `add`. Another origin's one file replaced twenty under `--max-shrink=5%`, and `--keep=1` retired the good version.
2. An idle on-miss mirror of the last release applies a pending `--private` only when something calls its role. Its old settings then undo a later `dataset set`.
3. While a file is being fetched on a miss, new range reads get its old bytes after the origin has replaced it, also after `mirror sync`.
4. A run goes by the quota from before `dataset set`. It fails for one that was raised, and fetches far beyond one that was lowered.
5. The upgrade drops a pending `--public` of a dataset that has versions, and nothing says so.
6. A file published by hand after a whole mirror passes for that origin's kept copy, once the name fetches on a miss and the origin fails.
