# Logs' tails and small entries passed the memory

**Found by** an independent test of the limits.

| How it showed | Cause |
|---|---|
| 40,000 counters with 23 MiB of state filled a budget of 204 MiB for good | Each copy kept its last 16 KiB of records, and nothing cut those when memory was short |
| A peer with `--memory-mib 1024` reached 2,856 MiB | An entry shared the allocation of its record, up to 512 bytes. It counted 64 bytes beside its own, where a half-full tree takes about 190 |

**Fix.** All tails share an eighth of the roles' budget, beside it, so no call is refused for them. Past that, the roles whose tails changed first are cut, each to its state's share of half that budget, so a large role keeps enough for a replica to catch up. Records that are uncommitted, or that a puller needs, stay. Each value is copied out of its record. An entry counts 128 bytes more in memory, and a record 192. The size of a state, which its limit and the disks go by, is as before.

**Cost.** One allocation for each write. Roles of small entries are refused sooner, at the memory that they really take. With very many roles, a replica that misses a record gets its small role whole.

**Left.** Health is `healthy` while memory refuses growth. A slow read still copies its role.

**Tests.** `the_old_records_of_small_roles_stop_no_growth` in the peer's `memory.rs`, and `small_entries_take_no_more_memory_than_is_counted` beside the log.
