# Requests went round between two peers, and nobody proposed

**How it showed.** An independent tester on live peers lost the first in rank of three, and brought the third back at its address. No `declare-lost` freed the views.

**Cause.** The second handed its requests to the first rank's address, where the third took them. The third knew that rank to be gone, and handed them to the second.

**Fix.** A rank is passed over while another member is known to have moved to its address, and it has no new one itself.

**Test.** `an_orders_view_admits_a_voter_at_the_lost_peers_address` now loses each rank in turn.

**Cost.** A false sighting at a live proposer's address lets the next rank propose too, for up to 30 s after it was last repeated.
