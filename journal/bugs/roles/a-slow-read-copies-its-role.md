# A slow read copies its role on the replicas

**Found by** an independent test of the core. The last release has it too, and it is still open.

**How it shows.** A role of 1.76 million entries had a read of 70 ms each second, beside writes. Both replicas went from 380 to 667 MiB under `--memory-mib 512`, and stalled while they copied.

**Cause.** A reader that waits asks the replicas too. Each runs the read beside its loop, on a shared state. The owner's next record then makes it copy that state, which no budget counts.

| Option | Why not |
|---|---|
| Hold the role's records back while its read runs | A read that never ends would stop the role's writes on both replicas |
| Share only small states | A large role's reads would wait for a failover, against P23 |
| A tree that shares its nodes | It is the remedy, but changes the cost of every turn |

These were reasoned, not built.

**Test.** `known_issue_a_record_copies_all_of_a_role_that_a_slow_read_is_using`.
