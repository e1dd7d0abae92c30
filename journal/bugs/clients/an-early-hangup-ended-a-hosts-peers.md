# An early hangup ended a host's peers

**Found by** an independent test of the operator's tools.

**How it showed.** `host` passed a SIGHUP on to peers that it had just started, and they died of it.

**Cause.** A peer reads its options before it listens for signals.

**Fix.** `host` starts its peers with their five signals blocked, and a peer unblocks them once it listens. So an early SIGTERM is an orderly stop too.

**Cost.** None.

**Test.** `a_hangup_that_a_host_passes_on_in_its_first_moments_ends_no_peer`.
