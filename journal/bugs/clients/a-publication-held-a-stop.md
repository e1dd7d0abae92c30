# A publication held the stop of a whole fabric

**Found by** the check of all promises: the stop took 64 s, and the publication got no answer.

**Cause.** A stop waits for the requests under way. The other peers had gone, and a commit is tried six times, for 10 s each.

**Fix.** Once the gateway closes and one operation of a change has timed out, its later ones are refused at once. The publisher gets 503, or 504 if a commit may have run.

**Cost.** A publication at a stopping peer no longer outlasts an outage of 10 s. Its sender must try another peer.

**Test.** `a_publication_is_answered_when_its_peer_stops_after_the_others`.
