# A fabric that had shrunk to one peer could not be upgraded

**Who found it.** An independent test of the operator's tools.

**How it showed.** The first three releases could remove all peers but one. If that was not a host's first, `issue --alone` could not name it. Under `up` it waited for ever, with no cause shown.

**Cause.** Both took the sole peer to be the only founder.

**Fix.** `--alone` names the last of `--peers`. `up` goes by the stored view: a peer records that its view lists only itself, and `up` then renews its credentials and restarts it. A fabric that has grown since still gets no such right.

**Tests.** `any_peer_that_an_earlier_release_has_left_alone_can_be_given_the_right` and `up_serves_a_fabric_that_an_earlier_release_has_shrunk_to_one_peer`. They imitate such a fabric. The finder's scripts need the third release's program, and were not run again.

**Cost.** One more start of that peer, once.
