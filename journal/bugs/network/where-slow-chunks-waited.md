# Where slow chunks waited

**Found by** independent tests of load. On full lines, reads waited up to 28 s, and small chunks [missed their 3 s](../../decisions/network/shortages-that-pass.md#still-open). Pauses of busy peers had chunks refused for a full line, though no line was full. Every figure here is simulated.

| Cause | Rule now |
|---|---|
| A read earned more time whenever its queue moved, even in the backlog of a caller that was being refused | While a caller has a surplus, a read of which nothing has come after 10 s is refused |
| Only the slow transfers were averaged, so a few that waited for a paused peer made the lines seem full | The quick ones that crossed a line count too. Time on busy hosts earns no hold |
| At a cache, a chunk's second part waited behind later chunks' first parts, once for 22 s | A chunk of up to 256 KiB ends before later ones begin |
| Caches that holders had referred to each other waited in rings | A fetch takes other sites' readers only once it has asked a holder, and sends them away when it is referred |
| A caller was held only while its chunks alone were over 128 | All its requests count. The hold ends when it offers under half of what was served |
| A full uplink counted as a busy host, which turns the limit on chunks off | Hosts are busy only if answers that need no work are late too |
| A stalled path's delay was forgotten after a second, so it ranked first | It counts what it owes |
| A second after a flood, a peer's old bar still had a request refused at once | Only a caller that is still past its limit is refused so |
| A client named a paused peer as the way back for a chunk, and missed the lost part for 1.3 s | When that peer is found silent, the holders are asked again |

**Tests.** `reads_on_full_lines_end_within_their_time`, `pauses_of_busy_peers_fail_no_request` and `chunks_wait_under_3_s_when_the_sites_lines_are_offered_twice_what_they_carry` were expected failures, and keep their scenarios, seeds and limits.
The last two rows failed `at_four_times_capacity_every_kind_is_served_in_time_and_the_rest_is_refused_at_once` and `homes_that_fail_cost_only_time` once schedules moved.

**What failed.** Letting long chunks go first too, once as many bytes had passed them, left the p99 at 18 s. Without the quick transfers in the mean, the readier hold made pauses worse: 1,533 failures on one seed.

**Cost.** A flooding caller loses reads that would have come after 10 to 28 s, and its cache still fetches them. A caller that never passes 128 still waits as long as its queue moves.

The rule for rings got its own tests later. They show that it parts two caches, and any that are referred in turn. Three that are referred at one moment still wait for each other. Letting no referred cache take readers would end that, but also the chains by which a hot chunk spreads.
