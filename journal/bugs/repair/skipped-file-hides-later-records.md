# A skipped journal file that came back hid later records

**How it showed.** Found by reading. A start went on without a role journal, and acknowledged records before its checkpoint had ended. After a crash the file could be read again. The new batches did not follow its last, so replay left them out: read errors that passed had cost acknowledged records on that disk.

**Cause.** Replay reports this as damage, which is honest, but makes the disk the slot's one loss without any disk having broken.

**Fix.** Giving a file up is treated like finding it deleted. Nothing becomes durable until the checkpoint that replaces it has ended and is marked.

**Test.** `what_is_durable_after_a_file_was_given_up_survives_its_return` in the store's `tests/journal.rs`.

**Cost.** Such a start acknowledges no role record until it has written one checkpoint.
