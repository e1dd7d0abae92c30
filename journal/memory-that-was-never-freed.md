# A role at the memory budget could not get out

| Seen | Cause | Fix |
|---|---|---|
| Expired items stayed. | The owner discarded a timer's turn that would grow, so that timer stayed first. | The engine puts that timer off alone, for up to 8 s. |
| A call that removed a small entry got 503. | Its remembered reply counted as growth. | A method that shrinks the state may add 1 KiB. |
| 313 keyed replies held 44 MiB after a deletion. | Keys were forgotten only past 100,000, and only when another came. | Replies over 256 bytes go at a deletion, and after 24 hours in a role of over 1 MiB. The key stays, so nothing runs twice. |
| A role's last calls were remembered for good. | Only later calls forgot them. | Over 1 MiB of them go on a timer. |

Tests: `half_done.rs` and `expiry.rs` in the engine's tests. Cost: a retry whose large reply has gone gets 413, which says that the call has run.
