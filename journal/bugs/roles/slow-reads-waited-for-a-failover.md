# A read of over 40 ms waited for a failover

**Found by** an independent test of roles.

**How it showed.** With its owner paused, a read of 80 ms took 5 s.

**Cause.** A replica's loop waited 40 ms for the read's thread, and dropped a later result.

**Fix.** The loop waits 2 ms, and then looks again every 4 ms. The answer has the log's position from when the read began. Meanwhile the replica bears witness for the owner, and further reads of that role wait their turn.

**Test.** `slow_reads_do_not_wait_for_a_failover`, in `crates/core/peer/tests/wire/slow_roles.rs`.

**Cost.** Up to 4 ms for a replica's read of over 2 ms. Beyond 32 waiting reads, the others still wait for an owner.

**What failed.** The first test passed without the fix. Its role had the kind `list`, whose reads never go to a thread.
