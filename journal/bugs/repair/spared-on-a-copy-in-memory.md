# A start gave up its role journal for a copy that was only in memory

**How it showed.** Found by reading. A holder whose disk hung had caught up on a role in memory, and told a start that it could do without its unreadable journal. The start removed that file, which left a committed call on one disk.

**Cause.** Catching up makes chunk names durable, but only queues logs and seals. The answer did not wait for them.

**Fix.** A yes leaves once the journal is durable, like any other acknowledgement. A no leaves at once.

**Test.** `a_holder_that_has_a_role_only_in_memory_does_not_let_a_start_go_on_without_it` in `tests/wire/starts.rs`.

**Cost.** Beside a holder whose journal hangs, the start waits for its file.
