# Commits stopped at size, and at a hole

**Found by** independent tests of limits, of datasets, and of suspected losses.

| How it showed | Cause |
|---|---|
| After one restart or walk, no commit to 150,000 chunks ended | Each audited the whole tree, since the witness or the pin had changed |
| After a takedown of one chunk, commits of other paths were refused | The same audit met the hole |
| After a pause of 4 s, most of 20 commits a second failed for good | All who waited laid their change over each new version, and one won |
| A large commit beside a small writer failed after 876 s | Each try audited all its files again |
| A publication was acknowledged with a rotten chunk, though it had the file | It took the catalog's word for its base |

**Fix.**

- **An edit audits only its change, always.** The first plan was one shared audit of the base, with a result that outlasts restarts. But an edit has no files to mend the base with, so that audit could only refuse. What it really did was to give the newest pin, and a version can record its parent's older pin instead.
- So a walk must carry such versions, and they keep coming. It carries the latest tree even if that is retired meanwhile, and then counts the edits since as carried too. They have only its chunks and their own.
- An edit that is overtaken waits in a line, by the age of its draft, and only those in line are taken. A large edit's own files are audited once, before its turn.
- A publication asks the holders about every chunk, which has them read it. Its audit keeps the [shortcut](../../decisions/disks/a-version-is-checked-where-it-differs.md), so each chunk is checked once.
- A refusal lists up to 32 holes, and `paths_with` finds their files.

**Cost.** Publishing a tree again takes one request for each chunk, where it took under 80 in all. A commit keeps its parent's holes. A writer that dies in line holds the others up for 3 s.

**Measured** once each, with a debug build on four cores that other work also used. With 100,000 chunks, commits took at most 0.13 s after a restart. A commit of 60,000 files took 13 s alone, and 16 s beside a writer, all of whose commits stood. With 300,000 chunks, the first after a restart took 0.03 s. At 6 commits a second, none failed after a pause of 4 s.

## Still open

At 20 a second those cores fell behind with no fault. The line then passed 5 to 9 commits a second, though one alone took 30 ms. So a backlog may still keep itself going. The cause is unknown. The waiters' questions and the walks that retries' dead pages begin are the suspects.

**Not done.** A walk's audit still begins again with each new owner. The line takes one edit at a time, so a dataset takes fewer commits a second the further its writers are.

**Tests.** `edits.rs` among the simulated tests and the trees', and `a_publication_mends_a_hole_that_no_holder_has_met`. The simulated large edit is timed from its commit: its upload shares one client with the writer, and took five times as long as alone.

## A far client

An independent test of clients found that beside five commits a second, one 150 ms away could not close, tag or commit. Its revision was always outdated. Now edits that bring no settings outdate no change that a stamp or a basis dates, unless that replaces the whole tree. A revision with no stamp is as strict as before. The test is `edits_outdate_only_a_change_that_replaces_the_whole_tree`. A far publication of a whole tree can still be outrun.
