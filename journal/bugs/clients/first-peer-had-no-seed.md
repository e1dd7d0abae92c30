# The first peer of a single host had no seed

**Who found it.** An independent test of the operator's tools.

**How it showed.** On an empty folder, with the command that `init` had printed, it exited for want of a seed.

**Cause.** `init` listed each host's first peer, and a peer drops its own address.

**Fix.** For one host with several peers, `init` lists the second too. A fabric of one has no other address to list, so the steps of its growth now add one.

**Test.** `a_host_starts_no_peer_for_a_copy_of_credentials_and_each_has_another_for_a_seed`.

**Cost.** None.
