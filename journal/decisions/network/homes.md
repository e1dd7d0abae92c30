# Homes on thin uplinks

## The problem

Nothing budgeted an uplink. Each link has its own controller and a least window of four packets, so fifty links overfill a line of 1.5 Mbit/s. Heartbeats drowned, lateness began searches, and those filled the line further.
At `c9545047`, `homes-crowd.toml` failed 110 requests and marked running peers down 19 times, with no fault. `homes-blackout.toml` had not recovered a minute after its fault.

Figures are simulated, on seed 1, unless they say otherwise.

## The design

**A line is measured before it is full.** A site's first peer sends three trains of 11 kB. Tiny markers go to one site, and the padding between them to another, so only the uplink spreads the markers.
With one receiver, a campus among homes would have measured their downlinks. Trains on links were ruled out, since QUIC paces them. Views list only thin lines, so a fabric of ample ones makes no view for this.
A controller that learns the speed from congestion was not built: it acts only after the first bad seconds, and tells readers and placement nothing.

1. **One budget.** A frame books its time on the line, and waits in the core until then. Peers tell their site's others what they have booked. `--max-upload` is a second account, which HTTP answers and QUIC's own bytes are charged to as well.
2. **Congestion reduces traffic.** A line that chunks keep full adds to the same delay that a busy processor does. Hedges allow for a thin line's queue, and no search begins.
3. **Duties follow the line.** Owners, sources of reads and spreaders of writes are within a factor of 2.5 of the best holder. Relays, forwarders, delegates and the proposer are the least weak peers.
4. **Any cache serves a hot chunk.** A thin holder names a cache that asked earlier, so readers form a tree. They check the hash as ever, and only holders call a chunk absent.
5. **A home's control traffic is constant.** Homes are pooled into groups whose delegates the largest sites lend. They pass gossip about NAT on only every 2 s.

## What each gains

| Build | Crowd: failed, marked down | p99 of chunk read, role read, ms | Blackout |
|---|---|---|---|
| Before | 110, 19 | 10,139, 2,913 | Never recovers |
| Rule 1 alone | 0, 0 | 2,073, 840 | Never recovers |
| All five, and the simulator's probes | 0, 0 | 544, 454 | Passes, with a gap of 1.8 s |

| One part switched off | Case | With | Without |
|---|---|---|---|
| Measuring, and so all rules | A flood of 8 KiB chunks on 8 Mbit/s: packets dropped | 14,000 | 369,000 |
| Rule 2's delay | The same: p99 of the three seconds after it, seeds 1 and 2, and requests refused in the next two | 3.8, 5.7 s; 31 | 4.8, 7.4 s; 133 |
| Rule 4 | 30 homes of 4 Mbit/s read one chunk of 256 KiB: p99, failed, MB | 3.0 s, 0, 9 | 15.7 s, 217, 31 |
| Lent delegates before the first measurement | `homes-thousand.toml` | All up after 8 s | No view in 120 s |

Rules 3 and 5 were not switched off by themselves. Rule 5 ended 75 kbit/s of counting at each thin home of the blackout.
Live, a peer capped at 20 Mbit/s, with twelve HTTP readers and three writers, sent 19.7 over a minute, by the kernel's count of its packets.

## Against the goals

| Case | Result |
|---|---|
| Crowd and blackout, seeds 1 to 10 | Nothing fails, and no running peer is marked down. Chunk reads' p99 is 370 to 920 ms, and the longest gap 2.2 s |
| The same live, at a third of their size: the crowd thrice, the blackout twice | Nothing fails and nobody is marked down. Chunk reads' p99 is 190 to 460 ms. One run of each moved some role once more than it may, probably as findings changed on the busy machine |
| The crowd live at full size, on three cores of a busy machine | It fails before and after, for want of processors. After, twice, it had not recovered by the read-back, where before it had. Once late hosts measured nothing it did recover, but roles had no owner for 56 s, where before none had lost one. The machine was busier and the relay had changed, so the cause is not known |
| `homes-thousand.toml`, seed 1 | Nothing fails, nobody is marked down, every kind's p99 is under 1.3 s, and the longest gap is 3.1 s |
| Control frames and handshakes of 25 of its homes, with 104 bytes a frame for headers and acknowledgements | At most 71 kbit/s calm, and 173 in the storm: 1.4% and 3.5% of the uplink |

## The simulator

It sent a whole window again after each timeout. It now sends one packet on TCP and two on QUIC, as Linux and quinn do. That follows their rules, and is not a fit:
the live run of the crowd had three cores for 108 peers, and measured those. It dropped 41,000 packets where the simulator had dropped 427,000.

## What failed

- **Classes of speed.** Three lines of 8 Mbit/s were measured at 8.1 to 9.1, the boundary was 9, and one site got all 100 roles. A burst of calls then collapsed it on half of the seeds. Holding small frames and the delay were suspected first, wrongly. Ratios have no boundary.
- **Trains answered on links** could not measure a line that was already full. The witness now times them, and answers in datagrams.
- **Every peer of a small site measuring** made 246 views in 35 s, as two findings took turns.
- **A marker that was held up** made a lossy path seem thin. A stretch now counts only if the next marker has not passed it.
- **Insisting on three trains.** On seed 8 of the blackout, a home behind NAT got one through before its line filled, and was never listed. Seven running peers were marked down. One clear train now does.
- **Measuring on starved hosts.** With 108 live peers on three cores, lines of 1.5 Mbit/s were found to have 1.1 to 3.6, and each finding took a view. A late host now measures nothing.
- **Referrals alone** left a p99 of 11 s: a fetch deep in the tree seemed stuck after 2 s, so each of its readers fetched a copy. Caches drawn at random then gave 3.5 to 5.4 s, and two readers for each in turn 3.0 to 3.7.
- **Waiting for a delay of 50 ms** before sparing searches: a full line of 8 Mbit/s adds 49. Probes then took frames off their trunks, and the flood outlasted itself on four seeds of six. Now on none.
- **A caller's patience** with a passing shortage kept a flood's backlog on thin lines long after it. Such a caller now refuses at once.

Eight peers behind one line each kept repair's least rate, and took a third of it from a download. They now share that rate, and take 12 to 25%, where they took 27 to 34%.

## Still open

- The budget does not shrink for others' traffic on the line, and a native client's uploads are not booked with its site's peers.
- A peer counts as ample until it is measured, so a role may move twice in a fabric's first seconds.
- Placement ignores lines, so a slot can have three thin holders.
