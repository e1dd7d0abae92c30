# A healed cut kept small packets

**Found** on 280 machines. For 35 s after a heal, until the run ended, the median machine passed 2,950 packets a second, and 1,750 before the cut, for the same frames and bytes.

**The cause.** A link that stalls [may have met a path that drops large packets](large-packets-vanished.md), so the next ones to that address use segments of 1,200 bytes for 15 minutes. A cut stalls links too.
Two things undid the finding: a failed dial, and [a view that marks the peer down](a-returned-site-got-small-packets.md). A minority gets no such view, and silent sites are seldom dialled. So the rule presumed a cause, and left its proof to chance.

**The fix.** The stall now begins a bare dial of its own. The finding stands only if that dial's first packet is answered, which shows that small packets pass where large ones just did not.
A link that is dialled meanwhile has small segments, and so is given up after 0.95 s, lest it be the one that finds the cut healed. It costs two packets into the cut for each stalled link, and wakes nobody.

48 live peers ran under load, on a loopback that dropped everything for 12 s. One run each:

| 17 s after the heal | Links' ends with small segments |
|---|---|
| `582652bd` | 168 of 3,205 |
| `9bebc646`, which spares silent sites their dials | 212 of 2,846 |
| With this fix | 16 of 2,566 |

So the last release had the bug too. **A wrong guess** was that sparing the dials had brought it in.

**What is left.** Those 16 were not traced. By reading, a link whose cut heals between its last retransmission and its end, 3 to 5 s into the stall, still passes the trial. Two resets in a minute do too.

**Not built.** Waiting for a second stall needs no dial, but doubles the 5 s that a real such path costs each link.

**Test.** `a_link_that_a_cut_has_stalled_comes_back_with_large_packets`, in `crates/links/tests/links/paths.rs`. The simulator has no such rule.
