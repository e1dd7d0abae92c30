# One failed sync of a marker was retried in vain

**Who found it.** An independent review of the design, with a shim that failed one `fdatasync`.

**How it showed.** A peer that was writing its lost journal again never caught up, and its idle journal grew by tens of KB a second.

**Cause.** The live disk failed every later sync of that name, since Linux may drop a file's pages and then report success. The journal can only try the same marker again. The port did not state that rule, and no model disk had it.

**Fix.** An empty file has no pages to drop, so its sync is tried again, with the folder's. The port now states the rule for files with bytes, and the simulator's disk keeps it.

**Not chosen.** Removing the marker before the next try. Each writer of markers would need that step: journals, segments, the index and starts.

**Also checked.** A failed batch is written again to a new file, and a segment's scan gives its proof up. A journal that starts on a full disk syncs its last batch in place. If that sync fails too, it waits for room or a restart.

**Test.** `the_failed_sync_of_an_empty_file_can_be_made_good`.

**Cost.** None.
