# A transfer was refused for the line that it filled itself

**Found by** an independent test of the clients.

**How it showed.** In an idle fabric, one `dataset publish` or `fetch` over a line of 3 to 40 Mbit/s exited with "the line to or from the chunk's holders is full". A gateway behind 20 Mbit/s cut the downloads of one `aws s3 sync`. The last release had most of these cases, and `c1da1ade` added one.

**Cause.** A router takes more than 128 requests for a flood, and refuses the surplus. One command has up to 640 under way, and one download 24. A chunk that was refused three times ended its transfer.

**Fix.** That refusal only says that the caller's other chunks are under way, so `file::in_turn` waits and asks again. Native clients always do that for files and datasets. A gateway does it for 128 requests at a time, and refuses the rest as before.

**What failed.** That alone did not pass the test: a chunk that found no place in the caller's window was refused as "overloaded". Waiting for that too would have had no end in an outage. So the router now names the line as the cause only while slow chunks still arrive, within 5 s, and the hosts are not busy. Not tried: holding each command to 128 requests, which does not help a gateway, or a program with several transfers.

**Tests.** `a_dataset_is_not_refused_for_the_line_that_it_fills_itself` fails on all four seeds without the wait. `only_the_requests_past_the_limit_are_refused_at_a_full_line`. Live, every case of the find now passes.

**Cost.** A native program that begins files faster than its line carries them is slowed down, and no longer refused.

## Still open

The first test failed on 4 seeds of 121, and on 1 of 80 after callers got their slow start. That one was seed 80, where one of the 600 reads ended with "no answer from peer-0". No gateway takes part, so the confirmations that slowed commits are not the cause. It has not been traced further.

Two causes have been traced since. A host's delay includes its queue to the caller, so one caller's full line made idle hosts seem busy.

- On seed 3 a read was then refused as "overloaded", which no transfer waits for. The line is now named whenever chunks still arrive and others wait for room on it.
- On seed 21 a read's wait counted against its 10 s, by the new rule for busy hosts. That rule now holds only above 128 peers, where one caller's line is a small part of a host's delay. Whether a caller's own full uplink sets it off there was not tried.

Seeds 1 to 39 then passed. Seed 40 is still refused as "overloaded", and is not traced.
