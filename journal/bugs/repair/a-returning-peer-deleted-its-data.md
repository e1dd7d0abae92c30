# A returning peer deleted its data, and fetched it again

**Found by** an independent test of placement. One peer of four was stopped past the grace time. On its return it deleted all its 230 MiB, and then fetched the same slots again.

**Cause.** It kept only leftovers of 64 MiB, which with the default slots takes a fabric of 4 TiB. The ten minutes for which it kept those also ran out during a long return.

**The fix.** While it is out it deletes no leftover. Once it is in the target, it keeps just the slots that this gives it, and each slot that comes back renews the ten minutes. In the same test it now keeps 228 MiB of 228, and receives 7.
It still offers what it keeps, so that the holders get anything that they lack. A slot of 1,024 names or more is offered only when it is asked for or no longer kept, as large ones were before: [such lists](../../decisions/placement/long-outages.md#the-two-hours) have filled a returning site's line.

**Cost.** A returning peer with leftovers works out the target whenever that changes. Its disk stays fuller until it has settled.

**Not shown.** The two hours of `long-outage.toml` were not run again.

**Test.** `a_peer_that_returns_after_the_grace_time_keeps_what_it_is_given_back`.
