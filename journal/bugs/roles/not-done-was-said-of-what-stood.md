# "Not done" was said of calls that had left something

Independent tests of roles found these on real processes.

| How it showed | Cause | Rule now |
|---|---|---|
| An async method's oversized reply gave 413, and its step stood | A list named the errors that become `Rejected`, and lacked two | Once anything may stand, every error does |
| A call that got 503 created a deleted role again | The revival lay outside the undo | A refused call undoes it |
| At the limit on steps, `timeout` gave `TooLarge` for a call that ran | The alarm's error was returned as the work's | Without an alarm, it waits for the work |
| A parked call's reply came after 0.1 s, and lost to a timeout of 100 s | Each result was retried on a timer of its own | A parked call has a queue, and only its first result is tried. A new owner tries it at once |
| Asking again with a key gave `refused` while the fabric was away, though the first call had run | The Rust client knew only of its own attempts | A call with a key ends as unknown instead |

The queue holds only the operations' numbers. Ordering the timers by their due times would have needed no new record, but each retry would then write every result again, at up to 1 MiB each.

A refused call to a role that never existed still creates it: its owner commits `on_start` before it looks at the call. Nothing of the call itself stands.

Tests: `crates/core/role/tests/engine/standing.rs`, and `a_call_with_a_key_is_never_said_not_to_have_run`.
Cost: a timeout no longer ends a parked call, nor one whose alarm could not be set. Each result costs one more look-up.
