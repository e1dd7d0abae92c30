# Absent peers kept their addresses, and the fabric had no majority

**How it showed.** An independent tester on live peers restored five of seven peers, two of them at the absent peers' addresses. Those two were never admitted, `status` said "7 of 7 up", and `declare-lost` changed nothing.

**Cause.** Nobody was admitted at an address where the view had another member up. The three admitted peers were no majority and did not convict the absent ones. The votes were enough without an order, so an order marked nobody down either.

**Fix.** The proposer makes a duplicate check of the member that is listed at a restarted member's address. If that process is gone, and no third one answers there, one view admits the restarted member and marks the listed one down. No order is needed.

**Tests.** `peers_restored_at_absent_peers_addresses_are_admitted`, and `a_restart_that_claims_a_running_peers_address_does_not_oust_it` for a wrong address.

**Cost.** A member that has moved while running, and whose new address the proposer has not heard, may be marked down until it asks to come up. No format or message changes.

**What followed.** The fix let [a wrong address lock a paused peer out](wrong-address-locked-a-paused-peer-out.md). It did not reach [a proposer of the second release](../upgrades/older-proposer-kept-restarts-out.md), or [answers from the wrong peer](answers-from-a-peer-at-anothers-address.md).

**Option that lost.** Taking the restarted member's word for its address. A wrong `--advertise` would then put a running member down.
