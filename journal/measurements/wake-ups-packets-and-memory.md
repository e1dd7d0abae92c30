# Wake-ups, packets and memory, counted

`685e8678` served 1.37 times `954cd35a`'s requests for each CPU second, and the goal is twice. [The profile is flat](the-twentieth-by-cause.md), so this time things were counted, and not timed.
**One small change came of it.** The machine was far too busy to time anything.

## The counts

Simulated, 96 peers in eight sites with the twentieth's mix, rate and network, over three seconds of seed 1. Small frames between sites are sent twice there, and counted once here.

| For each request | Peers' wake-ups | Frames, clients' too | Could go? |
|---|---|---|---|
| Chunk reads at holders and homes | 0.55 | 0.95 | No |
| A home's word that a chunk is coming; its fill | 0.17 | 0.36 | [Declined](the-twentieth-by-cause.md#not-built) |
| Queries and witnesses | 0.40 | 0.81 | Only with leases |
| Role writes, with their syncs | 0.68 | 0.67 | The 0.13 for handed-over replies, if records waited for the owner's disk |
| Chunk writes, with syncs and receipts | 0.18 | 0.29 | No |
| **The middle of a body that comes in** | **0.08** | | **Half** |
| A timer alone, mostly for a body's next burst | 0.05 | | Only with larger bursts on the line |
| Polls and pings | 0.09 | 0.20 | They keep proofs young |
| Watching sites; beats and probes | 0.08 | 0.25, and 0.3 packets of probes | They set the time to fail over |
| Gates' tables and reports | 0.03 | 0.03 | Tables could be quiet, but a late one must not open a gate that a newer one has shut |
| Summaries and comparisons | Quiet | 0.13 | |

A live peer, one of 48, made 14 system calls a request: 3.1 `recvmmsg`, 2.8 `sendmsg`, 2.2 `epoll_wait`, 2.1 kinds of `stat`, 0.8 to hand work between threads and 0.7 to set the timer.
All the `stat` calls are about 1% of the profile. An append makes five. Keeping the open file's number would spare two, but a pool that numbers files by their paths would then hide a replaced one.

## Sleeping through a body

A body woke its receiver for each 96 KiB, since the smallest socket holds little more. Now it does so for each 4 ms of its pace, which is up to 400 kB, if the receiver has sockets of 4 MiB.

The first plan was to let the sender decide, by the pace. But that shows only the room of sockets in the sender's own site, and a small host elsewhere would have lost every large body.
So those pieces have a third mark, and the receiver's own filter in the kernel says whether that wakes it.

| | Before | After |
|---|---|---|
| Wake-ups for 256 KiB; for 1 MiB, at 800 Mbit/s | 3; 11 | 1; 3 |
| Those that complete no frame, for each request, simulated, seeds 1 and 2 | 0.082, 0.090 | 0.042, 0.035 |
| All wake-ups | 3.25, 3.25 | 3.13, 3.11 |
| The worst kind's p99, ms | 131, 129 | 129, 129 |

The schedules differ, so only the second row is the change's own: 1.5% of the wake-ups, and an estimated 1% of the CPU. It needs a `net.core.rmem_max` of 2 MiB.
Three live pairs with large writes alone showed nothing, 42, 46 and 43 wake-ups a write against 41, 45 and 43. They were starved of CPU, and had six times the usual frames.

## Memory

The twentieth's report said 68 MB for `685e8678`, and 45 for `954cd35a`. That is the peak of the largest peer, and it counts the pages of the program, which all peers share.
These are means of 36 live peers in three sites, in development builds, one run each:

| MB for each peer | Its own | Of that, in huge pages |
|---|---|---|
| `954cd35a`, unoptimised, under a quarter of the load | 18 | 0 |
| Now, without [huge pages](../decisions/tools/guided-build.md#huge-pages) | 19.5 | 0 |
| Now | 29 | 18.5 |
| Now, if only stretches that are half full become huge | 28 | 15.7 |

So about 10 MB are the price of huge pages, and of giving back only whole ones. They gain 4%, and only a busy peer with 512 MiB takes them, so they were kept.
A release build has 26 MB of its program mapped besides.
