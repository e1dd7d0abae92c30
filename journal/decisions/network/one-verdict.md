# One verdict on a late host

Several collapses were one loop: a late host was taken for a bad path, and the remedy gave it more work. Each mend had taught one more mechanism to excuse lateness, with a threshold of its own. `net/src/remote/` now judges it once.

| Was | Is |
|---|---|
| A host has a queue at 10 ms for gates, at 12 for the cache and at 15 for the window | `BUSY`, 15 ms |
| A process has stalled at 30 ms for alarms, and at 250 for searches | `LATE`, 50 ms. It counts for ten times its length, and at most 1.5 s |
| A sign of a busy host counts for 10 s at gates, and 15 s in two other places | `MEMORY`, 15 s |
| `is_thrifty`, inside the detours | `Verdict`: sound, a late host, or a full line |
| Two budgets for dials, and a second test for a starting site | One budget. A frame that has another way takes only a turn that nobody waits for |

Silence is still judged where it is met: by ends, the router's breaker and the datagrams' ledger. Those need different evidence, and moving them would have deleted nothing.

## Fewer packets for a late host

These follow from counts on a model of rented machines, and were not measured apart.

- **Copies.** A path of which nothing was known got two of each small datagram, so a cold fabric began with twice the packets. Above 128 members a path now gets copies only once loss has been seen, or its trunk has ordinary packets.
- **Pings** were a third to a half of the packets at a drowning holder. A peer that wakes answers what it was asked, so pings only make up for lost frames. In a large fabric they are now four times the silence apart, up to 10 s.
- A caller that is unsure of a site's distance pings any of its peers, and not the one that it is about to ask. In sites too small for a trunk that was a second dial, and the p99 of `hot-owner.toml` rose from 1.4 to 2.5 s. Kept to sites of eight or more, it is 1.3 s.

## What was kept

- **Shortcuts.** Switching them off had changed no simulated test. But in 6 s of `lanternway-small.toml` at 5,000 requests a second, they carried 2,852 bodies and 12,732 small frames, while 382 bodies took a trunk and 29,369 went as datagrams. Without them a tenth of the bodies would take two more hops.
- **Senders' alarms at gates.** They are all that slows direct bodies on a line that those fill by themselves. They were not measured.
- **Copies for a late host,** up to 500 ms of delay. On a lossy path one request in a hundred would otherwise wait for a retry.

Alarms and the stall have since [been measured and deleted](rules-that-earned-nothing.md).

## The count

A test counts the lengths of time that are written out in `net`, `datagram`, `flow`, `load` and the router's `health`, without their tests. It was 203 before near datagrams and 213 with them, and this brought it back to 203. The aim was half.
Most of the rest time a protocol, such as NAT's, the gates' or the windows', and judge no host. Giving equal numbers one name would lower the count and simplify nothing.
