# A request got 503 after it had done something

**How it showed.** With downloads filling the gateway's budget for replies, a call with a 200 KB reply got 503 five times and ran five times.
An upload of a file could also end in 503 with some parts stored, and `selvedge put` said `refused` after it had filled a fabric with 57 MiB.

**Cause.** The reply was charged after the call, and a refusal replaced it. An upload returned the failure of whichever part failed first.

**Fix.** `Error::after` turns a refusal into 504 wherever something came before it. Replies to anything but `GET` and `HEAD` may also pass the budget by half, so downloads alone never cost a call its reply.
A refused upload waits up to 1 s for its other parts, and keeps its 503 only if all were refused. That rule is in `file::write`, which the gateway, the native client and the simulator's users share. At first only the gateway had it.

**Lost.** Reserving room before each call would refuse small calls for the size that they might have had. Sending every reply has no bound.

**Tests.** `a_call_that_has_run_is_never_refused_for_the_size_of_its_reply` and `a_file_is_refused_only_if_none_of_it_was_stored`, in `crates/gateway/tests/http/stalled.rs`. The second has a namesake in `file/transfer.rs` of `core/types`.

**Cost.** A file that fills the fabric halfway through gets 504, with the same cause.
