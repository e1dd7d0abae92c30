# Datagrams within a site and a region

## The problem

On [rented machines](../../measurements/fitting-1000-machines.md) a packet costs about 100 µs of a core. Each request took about 29, in and out, and 70% were TCP, since frames for anything under 5 ms away kept their links.
Peers had 250 to 420 links, and machines dialled 18 to 60 a second all through a run.

## The floor

Packets sent for one request of the main job, with packets of 60,000 bytes. Its mean chunk takes 1.8 of them, and about a third of the reads miss the site's cache.

| Kind | Share | Packets |
|---|---|---|
| Chunk read | 70% | 2.8, and as many again for a miss |
| Chunk write | 3% | 8.4 |
| Role read | 20% | 4 |
| Role write | 7% | 6 |

That is 4.1, or 8.2 in and out. The failure detector adds about 12 datagrams a second for each peer, and its probes 10 packets.

## The rules

They apply to fabrics of over 32 members, and to peers on other hosts. Fewer peers talk often enough for links to pay, and within one host a link is cheaper. A process on a thin or capped uplink keeps its links too.

- Requests, answers, records and receipts go as datagrams, as they do to far sites. So do the cache's and the gatherers' frames, and to near peers refusals and pings.
- **A site's own gate** needs no keeper and heeds no alarm, since no line lies between. Its pieces are as large as the smallest segments of its links. A near site's gate has its trunk's packets. Both allow 1 MiB, at 200 Mbit/s or more.
- **A stream keeps to links.** Nothing paces the answers of many senders, so the asker counts each question at the mean size of its latest answers. Past the gate's pace, or 640 KiB at once, it asks by link.
- **A bulky body takes a link that is open,** and dials none. That is one of over 64 packets or 300 kB, which the kernel would segment from one write.
- What can't be a datagram takes a near site's trunk before it dials, unless it belongs to a stream or the fabric is small enough for links.
- A client names the peer itself as the way back if it has that link, and otherwise one of two peers of its own. It pings the peer that a chunk may come through, and asks again if that is silent.

**Second copies.** No process hears the 2,000 packets from one site that made a path lossless. Now it counts all far sites together, and until then believes a trunk that has stayed on TCP with jumbo frames.
Near paths begin as lossless. A receiver calls a path lossy after three misses, and not one. A packet that was only passed, or a copy that its sender had no credit for, is no miss. Receipts get no copy.

**Whole packets.** At a handshake, the kernel's segment size is half of the other end's window, so pieces had about 30,000 bytes where 60,000 fit. The path's MTU now gives their size.

**No QUIC for near sites.** One handshake on a busy host made a link distant. Now any quick one with that site counts for 15 minutes. On 280 machines the median peer then had one QUIC link.

## Who dialled

A tally of every frame among 1,100 simulated peers, in 24 sites and four regions, at 20,000 requests a second. Both columns have near datagrams, and count an acknowledgement for each write on a link.

| From 10 to 15 s | First version | With pings as datagrams, none to open links, and the rules for misses |
|---|---|---|
| Dials | 8,756 | 11 |
| Packets sent a request | 10.0 | 7.4 |

8,670 of those dials were the router's: it pinged each holder of its region to which it had no link, to open one. A new fabric's first comparisons of slots were over one of the packets.
Founding still takes 47 dials a peer, mostly within its site, for trunks and for the detector. A site's return took 6,300.

## What it gains

Live, 48 peers in 13 network namespaces on four cores, with three sites and no delay. The main job's mix at 1,500 requests a second, a fifth through HTTP, with segmentation offload off.
These are single runs on a busy machine, so the times say little.

| For each request | `961e0598` | `933e0d10` |
|---|---|---|
| Packets sent, of 60,000 bytes | 7.1 | 4.7 |
| µs of CPU, with the clients | 812 | 719 |
| Packets sent, of 1,500 bytes | 55.9 | 43.1 |

## Lateness moved traffic to dearer paths

On 280 machines of one core `933e0d10` failed no request at half the rate, with 72 links a peer and one dial a second. At the full rate it failed 12%, and the median peer carried 22% of its frames for others.
Reading found five rules that answered a late host with more work. Their mends have not been measured apart.

| Rule | Now |
|---|---|
| A trunk on TCP was saturated when more than its first window waited. One chunk of 1 MiB did that, and the shut gate sent it more | Over 4 MiB. With jumbo frames its gate allows 20 segments |
| Three late bodies in a second shut a gate, and so did a table that was 2.5 s old | While hosts are busy, alarms are ignored and a table lasts 10 s longer |
| Losses, or three silent peers, closed a site | Not while hosts are busy. Each pair still has its own doubt |
| Packets that a full socket dropped brought second copies | Not while hosts are busy, on paths with jumbo frames |
| One vanished body gave a pair pieces of 1,200 bytes for ten minutes | Two in a row |

Hosts count as busy in a fabric of over 128 members, for 10 s after this process has kept a packet waiting 10 ms. The price is that a full line then shuts a gate only through its trunk's own controller,
and throttled UDP is left one pair at a time. Callers' windows still bound both.

## What failed

- Pings to far peers as datagrams. They had been what found a paused end of a trunk, so a download took 4.3 s where 2 were allowed. They keep the trunk.
- Counting questions at the mean size of answers alone. A hundred downloads at once made a site fetch their file twice, probably since their small lists had lowered that mean. A question now counts at least 32 KiB.

## Not built

| Option | Packets a request | Why not |
|---|---|---|
| No `Coming` before a miss's answer | 0.15 to 0.2 | A reader would find a paused home a wide-area round trip later |
| Gates' tables as quiet datagrams | 0.05 | An old one, read late, would open a gate that had been shut |
| Fewer beats and probes | Up to 0.6 | They set the time to find a dead machine |

## Brought to main

This work was set aside with `0d25851f`, and ported a release later. Two things differ.

- That commit's simulator spared datagrams within a site the scenario's loss, and met 7.4 packets for a chunk read only so. The loss stays, and so does the limit of 7.9.
- `pieces_get_small_once_a_body_has_vanished` now needs two bodies in a row. That is a weaker rule, chosen on purpose. A path that drops large packets costs a pair one more retry, once. The old rule gave a pair fifty times the packets for ten minutes after one full socket.

The simulator now counts a write within a site as one packet, as it does on a link. So its counts of packets can't be compared across this change.

Two tests of the cache, which that commit lacked or ran without the loss, then failed.

| Seen | Cause | Mend |
|---|---|---|
| A download took 2.1 s while the client's site was paused | A client's two ways back within its site counted as a trunk's far ends. So each one's silence excused the other's for a second, as a full line would | No line lies between, so neither has a fellow |
| A hundred downloads fetched their file up to 2.6 times | One lost datagram fails all that its receiver was asked, by whatever way. Each reader then turned to another site | A reader of files asks a home that is not silent again. On seed 1 that gave 0.86 |

The first guess was that a stream's later questions should keep to open links. That alone left 2.5 on the worst of twelve seeds, and lowered the mean from 1.48 to 1.36. It was kept.
The test of regions allows five more dials a peer under load. It measured 4.2.
