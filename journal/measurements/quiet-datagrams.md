# Upkeep that wakes nobody

## The problem

An idle peer of `ef8cb30d` took 4.3 ms of CPU a second, and the goal was a third of that. Waking costs more than anything that a beat asks for.
By reading, a peer in a site of ten woke each second 12 times for site pings, 12 for proofs, 5 for probes and 4 for beats.
On rented machines packets cost even more, and most of an idle peer's were TCP's acknowledgements and keepalives.

**The goal is missed.** Wake-ups fell by more than half, and CPU by less than half.

## What changed

- **Quiet datagrams.** The kernel steers them to a socket that nothing watches. A peer reads it in the last 25 ms before its detector's deadline, so at least with each round of probes.
  Beats, the first try of each renewal, and health reports with no news go that way. Only a poll's pings wake their receivers. Every later try takes the link, when it did before.
- **A beacon for each site.** Four monitors pinged it ten times a second, for three wake-ups each. Now one member sends to all four in one wake-up, for as long as it hears them.
  A missed flash begins the same challenge as a missed ping did.
- **Keepalives** go every 120 s and not 10, unless the link's addresses are translated or the other end is down.

## Figures

Live on the ordinary network, the installed builds at the same moment on four cores of a very busy machine, seeds 1 to 3. This compares whole builds. For each peer and second:

| | `ef8cb30d` | Now |
|---|---|---|
| Ten sites of 10: ms of CPU | 4.6, 4.0, 3.9 | 2.5, 2.1, 2.3 |
| Packets sent | 56, 52, 52 | 39, 39, 39 |
| Of those, TCP | 50, 48, 48 | 13, 13, 13 |
| Two sites of 67: ms of CPU | 2.8, 2.5, 2.9 | 2.2, 2.0, 2.5 |
| Packets sent | 51, 51, 51 | 29, 28, 29 |

Those runs, with their founding, sent 16 to 73% more bytes between sites. Why the large sites gain so little CPU was not traced.
The simulator counts 13 wake-ups a second in a site of 10: 5 for probes, 3 for watching sites, 1.7 for pings and 0.9 for the disk. In a site of 67 it counts 7.2, and counted 16.3 before.
With 37 requests a second for each peer, about 6 of 143 wake-ups are still the detector's.

The detector alone, in modelled time, 200 peers and 100 seeds:

| Median / most, ms | Before | Now |
|---|---|---|
| A killed peer | 44 / 131 | 52 / 129 |
| A silent peer | 4,852 / 5,223 | 4,888 / 5,189 |
| A silent site | 322 / 436 | 326 / 425 |
| The same, busy | 755 / 966 | 773 / 1,032 |
| A site that sends and hears nothing | As a silent one, by reading | **491 / 692** |
| Lapses in two minutes with 30% paused | 0 | 0 |
| Idle messages a second | 3,399 | **4,145** |

Renewals begin earlier, to leave time for frames that lie unread, and so there are more of them.

Among 4,000 simulated peers, beats, proofs, site checks and reports are about 13 frames a second for each. A view costs each about 4.5 frames, and the proofs after a site's loss about 20.
With five peers on each core and little load, one view was reached 358 ms after the site's return. A new fabric's first comparisons add 4 to 10 frames a second for 40 s, and were left.

## Not built

| Option | Why not |
|---|---|
| Quiet polls | Six hops of up to 200 ms each leave no time in a proof's life for a paused delegate |
| A grid on the wall clock | It would rest on clocks that agree within milliseconds |
| Dating proofs by the kernel's stamps | It would spare a tenth of their frames, and a wrong stamp would make a proof young |
| Closing idle links sooner | Without keepalives they cost no packets, and a second dial costs a dozen |
| Fewer probes | They are most of the TCP that is left, and they set the time to find a dead machine |

## What failed

- The first mark of a quiet datagram was also that of a client's preface. Counts of large groups were dropped, and the fall-back to links hid that from every test. A tally at 4,000 peers showed it.
- A quiet question, read after a later one for a fresh proof, took that one's answer. The proof came 225 ms late.
- A common beacon makes two monitors suspect at the same moment. When their own cut healed just then, they convicted a site of the majority. They now ping four times as often while they wait for the proof.
- A beacon that kept stalling was chosen again at once, and each stall cost a challenge.
- Nothing resends a lost beat, so a pause of 4 s after one was a conviction. A beat that is 50 ms overdue now costs a ping on the link.
