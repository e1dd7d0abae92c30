# Congestion control between sites

## The problem

On `wan/`'s ordinary profile (0.5% loss, 1,500-byte packets, Cubic) the main number was 1.3 s. Cubic takes every lost packet for congestion,
so at 0.5% and 100 ms it holds about 2 Mbit/s, and it forgets its window whenever a link is idle. An unprivileged peer can't choose the kernel's BBR.
quinn's own BBR is marked experimental. A fixed large window scores best and is no design, since it ignores other traffic.

So the controller had to do four things: keep its speed through random loss, keep what it knows through idle spells, keep a thin line's queue short, and share with Cubic.

## Where it runs

| Option | Verdict |
|---|---|
| QUIC in place of TCP | Rejected. A refused or reset TCP connection is our quickest sign of a dead process, some sites block UDP, and inside a site TCP costs less |
| QUIC beside a TCP link, from its first frame | Tried. Calm p99 was 361 ms, but a returning site opened thousands of QUIC connections that carried one frame each. The machine saturated (5.3 cores) and the run collapsed |
| **QUIC beside a TCP link, after one body or eight requests** | Chosen, `0ea991c` |

The controller is plain code in `core/net`, plugged into quinn-proto. So the simulator runs the same one, and a packet model in its tests runs 50 lines in seconds.
Every figure below is from that model.

## What the model showed

| Design | Result | Change |
|---|---|---|
| quinn's pacer | It sends ten packets at a time. On a 2 Mbit/s line with a 50 ms buffer, 6 to 20% were lost | Our own pacer, by the packet on slow links: 1 to 1.6% |
| Delay alone | Beside Cubic it got 3% of the line with a 200 ms buffer. With a 10 ms buffer it left Cubic 2%, since the queue never reached its target | After an overflow, grow no faster than Cubic. Compete when 2 s of yielding has not shortened the queue. Now 11%, and Cubic keeps 37% |
| Lower the target to the buffer that was seen | A line shared by many links at 80% load had a p99 of 1.3 s, and Cubic got 1% | Dropped |
| A target of 40 to 80 ms on slow links | 2.5% loss at 20 Mbit/s | 30 to 60 ms: 1.4% |
| Every rise in delay is a queue | With 30 ms of jitter, 10% of 100 Mbit/s | See the next two rows |
| Subtract RTP's estimate of jitter | 15%. That estimate compares neighbouring packets, and real delay wanders slowly | Dropped |
| Take the largest fall in delay within a round for jitter | 86%. A queue that we feed does not fall by itself | Chosen, `2b9bcd0` |

The result fills 88 to 100% of lines from 2 to 1,000 Mbit/s. On a thin line shared by many links, transfers had a p99 of 131, 215 and 447 ms at 40, 60 and 80% load.

With jitter as long as the round trip, 100 ms, that design got 24% of 20 Mbit/s and 6% of 100. One run of losses made it forget the jitter for five minutes.

| Design | 20 and 100 Mbit/s | Cubic beside it |
|---|---|---|
| Know such a path by its leaps, which a queue of paced packets does not make. There, only delay that lasts a round trip is a queue | 78% and 71% | 8%, since the queue was now hidden |
| **The same, and there any excess of loss counts as an overflow** | 75% and 70% | 59% |

## Parity

Retransmission alone can't give less than about 230 ms here: a 256 KiB chunk has 200 packets, so most lose one and wait another round trip.

| Option | Verdict |
|---|---|
| Repair symbols for each body, above QUIC | QUIC would send the lost packet again anyway, and small frames would need a second scheme |
| **Parity for each group of packets, below QUIC** | Chosen. It covers calls, acknowledgements and bodies alike. A restored packet is marked as ECN's "congestion experienced", so the sender still counts the loss |
| `reed-solomon-simd` | 8 MB of tables in each process, more than an idle peer |
| A Cauchy code over `reed-solomon-erasure`'s field | Chosen. Parity can be added up as packets leave, before the group's size is known |

## A wrong guess

We expected encryption and packets to be QUIC's main cost. It was waking: a paced body wakes its receiver for every packet or two, 48,000 times a second over the fabric.
Resting for 1 ms after a body's packet, and then reading a batch, took the whole run from 4.46 cores to 2.94 (`d5bde4c`), and the storm's p99 from 299 to 180 ms.

## The rules in detail

- Every link is a TCP connection with TLS 1.3. It says who is at the other end, and when that process has died. A link with a round trip of 3 ms or more adds a QUIC connection once it is in steady use, and its frames then go by QUIC. In practice those links are the [trunks](../../../docs/paths.md#trunks). A path with jumbo frames and little loss stays on TCP, whose larger packets take far less CPU.
- The controller paces its packets, and backs off when a queue builds. Random loss of up to 4% does not slow it, and with jitter as long as the round trip it keeps 70% of the line. An idle link keeps its window for minutes, so a burst needs no slow start. Beside another flow that keeps the queue full, it competes as Cubic would. The simulator runs the same controller.
- On a lossy path, each group of up to 32 packets is followed by up to four Reed-Solomon parity packets, so most losses cost no round trip. At 0.5% loss a full group gets two, and a lone small packet is sent twice. A clean or saturated link gets none. Restored packets still count as lost for congestion control.
- `cargo test -p selvedge-net --test congestion -- --nocapture` prints the controller's figures on 50 modelled lines.
