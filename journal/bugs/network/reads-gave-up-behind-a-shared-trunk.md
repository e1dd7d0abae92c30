# Reads gave up while their chunks waited on a shared trunk

**How it showed.** A sweep found `sim --drawn 7300124`, whose read-back was refused with "still catching up". Its scenario failed in 10 of 60 seeds. Nothing was lost: in each read that was traced, the chunk arrived after the read had failed.

**Cause.** A site without UDP, 280 ms away and with loss, had a trunk that carried about 100 kB/s and held up to 45 s of bodies. The holder of the reader's own site was catching up, and the others had announced the chunk.
[Time on a link](reads-gave-up-in-a-moving-queue.md) was free only while the same holder's bodies arrived, and only while the window still counted the part.
But a site's holders share the trunk, and a window drops a part after 5 s without an arrival, or after 30 s in all.

**Fix.** Once a part is announced, a read keeps its time while bodies arrive from that site that were asked for before the announcement. Bodies that were asked for later don't count, so a part that was dropped still ends in a failure. Only the first 32 announcements of a read that makes no progress count.
The scenario now passes seeds 1 to 60.

**Tests.** In the router's `bodies.rs`: `a_chunk_that_was_sent_may_wait_a_minute_behind_earlier_ones_that_arrive_seconds_apart`, `a_chunk_may_wait_behind_earlier_ones_however_often_it_was_refused_before`, and for the limit `a_chunk_that_was_announced_and_dropped_is_not_waited_for_behind_later_ones`.

**Cost.** A read whose part was dropped fails later, by the time that the queue ahead of it takes. A router remembers an overdue part for 10 minutes. No format or protocol changes.

**Not changed.** The queue is as long as before. The window had grown to 1 MB, and hedges put up to four copies of a chunk on the trunk.

**Wrong guess.** That a read's first 32 requests were limit enough. A holder that is catching up uses those up in 10 s, and 3 of the 60 seeds still failed.
