# A refusal outlasted its flood

**Found by** `at_four_times_capacity_every_kind_is_served_in_time_and_the_rest_is_refused_at_once`, once its schedule moved. A second after the flood, one read of 2,100 was refused at once.

**Cause.** A caller counts as refusing for 2 s after its window's last refusal, and meanwhile lets nothing wait for a peer's bar. It also still believed a bar that the role's owner had raised during the flood.

**Fix.** That holds only while the caller has more requests open than its limit. Otherwise the request waits for the bar, like any other.

**Cost.** Up to 128 requests may wait where they were refused.
