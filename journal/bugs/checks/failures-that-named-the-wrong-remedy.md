# Three failures named the wrong remedy

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A write to full holders had `Selvedge-Needs-Operator` while they were handing over by themselves. | Its wait happened to equal the one that marks such refusals. | It waits 5 s. | `full_holders_need_an_operator_only_if_no_other_peer_has_room` |
| A download that resumed at a part that was taken down got 206 and no bytes, however often it asked. | The head left before any part was read. | The head waits for the first part, so the answer is 410. | `a_download_that_begins_at_a_part_that_is_gone_says_so` |
| `call` exited with 2, "bad usage", for a read of a suspended role, and with 1 for a write. | Reads are refused with the role's error. | It exits with 1, also for a role that is full. | `mistakes_exit_with_2_and_refusals_with_1` |

Cost: a file's head comes one read later, and up to two parts are in memory before the reply is counted against its budget.
