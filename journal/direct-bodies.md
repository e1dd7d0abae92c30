# Bodies go direct while their trunk allows it

## The problem

Chunks are 73% of the main job's requests. With only small frames as datagrams, a cache fill still took six frames through the trunk's two ends, and a core served 1.09 times what it had.
A packet model had shown that no scheme without trunks is safe: pooled rates collapse in overload. So direct bodies borrow the trunk's controller, through a gate.

## The design

**A body is one long datagram.** It takes the data lane's next number, and has the text of any datagram. That text is cut into pieces, each sealed by itself in the bulk lane.
So a forged piece changes nothing, a body acknowledges its question, and the one replay window gives each frame at most once. Nothing is kept or sent again:
a body that parity can't mend is reported as lost, and the router's next attempt takes the trunk.

**Parity** is dealt round into groups of up to 128 pieces, and follows the last. At 0.5% loss it adds 3 packets to the 47 of 64 KiB, and 3.2% to 1 MiB.
Pieces are as large as the trunk's packets, up to 60,000 bytes. A pair whose body vanishes whole uses 1,200 bytes for ten minutes. Unfinished bodies take at most 16 MiB.

**One wake-up.** A peer has two sockets on its port. Nine instructions of classic BPF put a piece that others follow in the one that nothing watches, and the last three packets in the other.
The mark is a packet's last two bytes, since the kernel may join packets before it chooses the socket. A mark in the header would have hidden a whole body.

**The gate** is the sender's, for reads and writes alike.

1. A trunk's end reports its window, up to 1 MiB, and its pace, up to 200 Mbit/s, to the site's keeper. A larger body takes the trunk, and so widens the window.
2. A trunk allows nothing while it is saturated, nor after a back-off until it could have sent 32 MiB.
3. The keeper sends its table each second to those that have had bodies lately. A table lasts 2.5 s.
4. Each sender has at most one window under way to a site, in bursts of a quarter of it, or of 4 ms.
5. Whoever asked raises an alarm when the answer is 40 ms to 1 s late, without both hosts' waits. A receiver does so when parity fails. Silence is no alarm.
6. The body's sender passes the alarm to its keeper, and keeps to the trunk until that answers. Three in a second shut the gate for 2 to 3 s.

A body goes only to the view's address of a member that is up and not behind NAT, never to a packet's source.

## What it gains

In the simulator, a twentieth of Lanternway for 20 s without faults. In its last seconds 99.8% of bodies went direct, and the gates took 0.03 frames a request.

| | Trunks | Gates |
|---|---|---|
| Frames, packets and wake-ups a request | 6.3, 23.1, 7.5 | 4.9, 23.4, 6.2 |
| p99 of 64 KiB, 256 KiB and 1 MiB, ms | 110, 118, 164 | 110, 123, 199 |

## What failed

The first version shut a gate only for saturation and alarms, as the model did. With eight sites on lines of 100 Mbit/s at 60% load, a 4 KiB read's p99 rose from 238 to 736 ms.
Seven trunks share each line, and callers' windows hold back first, so no trunk was saturated. Each gate reopened every few seconds, and half its bodies raised alarms. The second half of rule 2 brought it to 225 ms.

Roles' frames at first followed their pair's chunks onto the trunk, which doubled their p99 on full lines, from 132 to 242 ms. Each kind now follows only its own.

Stamps don't show how long a sealed datagram waits for the end of its sender's round. With processors 70 times slower, false alarms shut gates 15 times in 24 s.
Lateness now also allows for eight times both hosts' usual delay, and a sender that has just stalled ignores alarms. A lone round of over 40 ms at the asker still raises one.
