# Wrong clocks filled the memory and failed calls

**Found by** independent tests of roles and of the network.

**How it showed.** After 40 s of a clock that was 8 hours ahead, a role forgot no call. Calls through a peer that was 2 minutes behind got 504 at a failover.

**Cause.** Remembered calls aged only by their stamps, and every call must pass the highest stamp that was forgotten. A caller learnt a better stamp for one call at a time, which is too late once a try may have run.

**Fix.** Calls that are far ahead age by the owners' steady clocks, and an expiry that a fast clock has set fires at once. A publication's lease has a steady limit, as a sleep has. A refusal tells the role's present and its owner's clock. The caller keeps the first for that role, and follows a clock on which two owners agree.

**Test.** Three tests with `clock` in their names after `the_last_calls_of_a_role_are_forgotten_too`, in `crates/core/role/tests/engine/expiry.rs`, and `a_caller_with_a_slow_clock_stamps_its_first_tries_as_it_was_told`.

**Cost.** When a fast caller's calls are forgotten, all lower stamps go too, and each other caller pays one round trip. Just after a clock is mended, a role may keep 65 s of calls.

**Still open.** A slow caller that no role has refused yet can lose a call to a failover. Its answer is that the outcome is unknown, which is true. Following a single owner's clock would let one wrong clock send every caller ahead.

Two remedies were reasoned through, and neither was built. The role could say that it had forgotten such stamps for longer than the call has lasted, so that the caller may stamp it anew. But a caller that was frozen with its clocks would then run a call twice.
Or each process could ask two peers for the time before its first call. That is safe, and costs every command a round trip.
