# Bodies go direct while their trunk allows it

## The problem

Chunks are 73% of the main job's requests. With only small frames as datagrams, a cache fill still took six frames through the trunk's two ends, and a core served 1.09 times what it had.
A packet model had shown that no scheme without trunks is safe: pooled rates collapse in overload. So direct bodies borrow the trunk's controller, through a gate.

## The design

**A body is one long datagram.** It takes the data lane's next number, and has the text of any datagram. That text is cut into pieces, each sealed by itself in the bulk lane.
So a forged piece changes nothing, a body acknowledges its question, and the one replay window gives each frame at most once. Nothing is kept or sent again:
a body that parity can't mend is reported as lost, and the router's next attempt takes the trunk.

**Parity** is dealt round into groups of up to 128 pieces, and follows the last. At 0.5% loss it adds 3 packets to the 47 of 64 KiB, and 3.2% to 1 MiB.
Pieces are as large as the trunk's packets, up to 60,000 bytes. A pair whose body vanishes whole uses 1,200 bytes for ten minutes. Jumbo pieces have no parity. Unfinished bodies take at most 16 MiB.

**One wake-up.** A peer has two sockets on its port. Nine instructions of classic BPF put a piece that others follow in the one that nothing watches, and the last three packets in the other.
The mark is a packet's last two bytes, since the kernel may join packets before it chooses the socket. A mark in the header would have hidden a whole body.
A long body also wakes its receiver on the way, [less often if that has large sockets](../../measurements/wake-ups-packets-and-memory.md#sleeping-through-a-body).

**The gate** is the sender's, for reads and writes alike.

1. A trunk's end reports its window, up to 1 MiB, and its pace, up to [800 Mbit/s](../../measurements/cold-rounds.md#the-pace-of-large-bodies), to the site's keeper. A larger body takes the trunk, and so widens the window.
2. A trunk allows nothing while it is saturated, nor after a back-off until it could have sent 32 MiB.
3. The keeper sends its table each second to those that have had bodies lately. A table lasts 2.5 s.
4. Each sender has at most one window under way to a site, in bursts of a quarter of it, or of 4 ms.
5. Whoever asked raises an alarm when the answer is 40 ms to 1 s late, without both hosts' waits. A receiver does so when parity fails. Silence is no alarm.
6. The body's sender passes the alarm to its keeper, and keeps to the trunk until that answers. Three in a second shut the gate for 2 to 3 s.

Rules 5 and 6 were later [found to gain nothing](rules-that-earned-nothing.md), and are gone.

A body goes only to the view's address of a member that is up and not behind NAT, never to a packet's source.

## What it gains

In the simulator, a twentieth of Lanternway for 20 s without faults. In its last seconds 99.8% of bodies went direct, and the gates took 0.03 frames a request.

| | Trunks | Gates |
|---|---|---|
| Frames, packets and wake-ups a request | 6.3, 23.1, 7.5 | 4.9, 23.4, 6.2 |
| p99 of 64 KiB, 256 KiB and 1 MiB, ms | 110, 118, 164 | 110, 123, 199 |

Live, 40 peers in eight sites at 1,200 requests a second on the ordinary network, in a development build on four cores of a busy machine. One build took turns with and without chunks' frames as datagrams.

| | Trunks | Gates |
|---|---|---|
| Peers' CPU seconds | 30.8, 29.6, 30.0 | 23.6, 25.0, 21.5 |
| Wake-ups a request | 6.9, 6.8, 6.9 | 5.4, 5.5, 5.5 |
| MB between sites | 506, 498, 502 | 515, 521, 493 |
| p99 of a role read, ms | 128, 129, 128 | **163, 144,** 128 |
| p99 of 1 MiB | 239, 198, 222 | 319, 271, 256 |

Those runs took the waking pieces after all others, so a peer that read late could drop them as too old. With that mended, two runs took 23.0 and 21.9 CPU seconds, and 482 and 483 MB.
A role read's p99 was 328 and 127 ms. In the first only requests that wait for a sync were slow, which points at the shared disk. That was not traced.
Sealing each piece took 1.5% of the peers' CPU, so sealing once for a body was not built.

## The trade-off

Simulated, one seed: 48 peers in eight sites, 60 ms apart, with 0.5% loss and no caches. Lines have 100 Mbit/s in the first six rows, and 1 Gbit/s in the rest. Cells are gates/trunks, and times are p99 in ms.
Trunks remain the other half of the design, so there is no loser to remove.

| Case | Failed | Drops | Role read | 64 KiB | 1 MiB |
|---|---|---|---|---|---|
| 30% load | 0/0 | 6,162/5,855 | 112/110 | 186/205 | 780/614 |
| 60% | 0/0 | 2,621/2,812 | 131/128 | 687/737 | 1,826/1,724 |
| 80%, 20 ms buffer | **1,287/580** | **15,167/8,366** | **155/98** | Refused | Refused |
| Twice the line | 44,971/45,631 | 3,917/433 | 166/127 | Refused | Refused |
| Writes at 30% | 0/0 | 3,299/1,581 | 109/104 | 250/228 | 951/1,163 |
| Beside Cubic | 0/134 | 13,345/6,899 | 118/130 | 893/4,343 | 4,933/5,982 |
| 1% loss in bursts | 0/0 | 0/0 | 208/208 | 141/143 | 300/323 |
| One uplink of 20 Mbit/s | 0/0 | 1,769/886 | 140/148 | **707/337** | **1,969/1,339** |
| Only 1 MiB | 0/0 | 41,494/50,844 | 65/72 | | 137/147; median **106/77** |

Failures on the shallow line vary by seed: an earlier build had 0 and 443 with gates, and 0 and 1,106 with trunks.
On a lossless path with jumbo frames, gates saved no CPU, and 1 MiB had a p99 of 155 to 191 ms against 131 to 136.

## Beside it

- A write whose datagram and copy were lost in one burst waited for a ping and a retry. An echo now reports the loss at once, and a process that loses over one datagram in 400 pings 170 ms sooner.
  With 1% loss in bursts, a write's p99.9 fell from 726 to 381 ms. On links it was 319.
- Small comparisons of slots go as datagrams, where each took three frames.
- Having only the soonest replica hand a reply over (`61d19127`) saved 2% of the wake-ups, and raised a write's p99 from 129 to 152 ms. It was taken back.

## What failed

The first version shut a gate only for saturation and alarms, as the model did. With eight sites on lines of 100 Mbit/s at 60% load, a 4 KiB read's p99 rose from 238 to 736 ms.
Seven trunks share each line, and callers' windows hold back first, so no trunk was saturated. Each gate reopened every few seconds, and half its bodies raised alarms. The second half of rule 2 brought it to 225 ms.

Roles' frames at first followed their pair's chunks onto the trunk, which doubled their p99 on full lines, from 132 to 242 ms. Each kind now follows only its own.

Stamps don't show how long a sealed datagram waits for the end of its sender's round. With processors 70 times slower, false alarms shut gates 15 times in 24 s.
Allowing for eight times both hosts' usual delay left a few, since a lone long round does not show in an average. Now the adapter tells the core when its outputs have left.
An asker takes its longest recent wait off the lateness, and a sender that has had one of 30 ms ignores alarms, its guests' too. The same run raises no alarm at all.
That measure at first replaced the allowance, which was wrong: a busy host also delays packets in its drivers and tunnels, after they are sent and before they are stamped. The simulator has no such wait, so no test holds this.
