# A limit on addresses aborted peers

**Found by** an independent test of the operator's tools.

**How it showed.** Under `ulimit -v` of 1 GiB, a peer aborted with 230 MB of roles.

**Cause.** glibc set 64 MiB of addresses aside for each of eight threads. An idle peer had 715 MB of addresses, and 191 MB with `MALLOC_ARENA_MAX=1`.

**Fix.** Under such a limit, those heaps get an eighth of it, and the peer counts on three quarters.

**Test.** `a_limit_on_addresses_leaves_room_for_the_memory_that_a_peer_counts_on`, in `crates/selvedge/tests/runaways.rs`.

**Cost.** A quarter of the budget, under that limit only.
