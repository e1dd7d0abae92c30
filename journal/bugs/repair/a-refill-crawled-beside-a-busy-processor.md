# A refill crawled beside a busy processor

**Found by** [an independent check of the promises](../../reviews/promises-checked-on-3b65d80d.md). After a power cut, a wipe and `declare-lost`, three peers in three sites took 85 to 110 s to refill 15 MB, where `582652bd` took 3 s.

**Cause.** That release refilled the empty peer before the order, while nothing could be served. An empty start now stays out until then, so its refill meets the clients' retries. Three old rules slowed it:

1. Repair's probes took their wait on the two machines for a queue on the line. A busy processor so held repair at a full line's floor, 384 KiB a second, where its own is 2 MiB.
2. Each write of a chunk that was being searched for stopped all searches for a second. That was meant for a writer which works through the same backlog, but any repeated write did it.
3. A late peer rested for up to 5 s after each batch, which is below either floor. This one was only read.

**Fix.** A probe leaves out how long it lay unread. Repair stands still only while most of the latest writes were searched for. The rests are deleted, since the allowance paces a late peer.

| Three live peers and their load on one core, beside a busy loop | Seconds from the order until healthy |
|---|---|
| Before, but for the rests | 57; 47 |
| With the first | 26; 36; 19 |
| With all | 13; 38 |

**What is left.** A probe's wait to leave its sender still counts against the line, and is about half of its delay there. That is the likely cause of the run of 38 s.

**Cost.** A late peer may take 2 MiB a second for repair. The refill stays slower than one that no request competes with.

**Wrong guess.** The rests alone fitted the record's figures. Removing them changed nothing, and a trace of the fetcher showed that the peer was never late.

**Tests.** `a_busy_processor_slows_repair_only_to_its_own_floor` and `repair_goes_on_while_only_some_writes_repeat_what_it_searches_for`.
