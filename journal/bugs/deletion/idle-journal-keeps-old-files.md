# An idle journal kept files with bytes that were taken down

**How it showed.** Half of a drained peer's syncs failed for a while. Six minutes later its role journal still had a chunk that was taken down.

**Cause.** The files before a checkpoint go once a mark says where replay begins. A mark whose sync failed was tried again with the next batch, and a peer without slots writes none. Files that a stop had left waited in the same way.

**Fix.** Both are tried on the timer that repeats failed removals.

**Test.** `those_files_go_from_an_idle_journal_after_a_failed_sync_or_a_restart` in the store's `tests/journal.rs`.

**Cost.** None.
