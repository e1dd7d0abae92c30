# Control first, and background work last

## The problem

At twice its capacity, a fabric that lost a site left roles without an owner for 20 to 26 s. The view came in under 2 s, but each seal, proof and first record
then waited behind every request at each hop. With 128 peers on one core, comparisons took up to half of all frames, and lateness itself started pings, searches and dials.

## What was built

- **An inbox.** A process reads all its sockets, takes the urgent frames, and then takes others for 4 ms. Urgency is a flag in the envelope, and a datagram's lane.
  Putting seals on the control lane of links was not tried, since that would dial each fellow during the failover.
- **One table of delays,** by peer and site. It replaces anti-entropy's table and deferred queue, the fabric-wide flag that stopped searches, and the false bar of a starved peer.
- **A share for background work.** A late peer asks one fellow for each 40 frames, rests nine times as long as a batch of repair took, and repeats a question for receipts at every eighth look.
  The share that results was not measured on live peers. Handshakes have no budget: only optional dials are put off.

## Figures

The changes were measured together, on a busy machine. "Before" is a slightly earlier build that has the caller's window and direct datagrams, and not the parent commit.

| Simulated | Before | After |
|---|---|---|
| 120 peers on a saturated machine, ten seeds: without an owner | 8 to 24 s | 13 to 27 s |
| The same: timely answers | 9,000 to 11,900 | 4,800 to 11,300 |
| `bench/goodput.py --sim --runs fault:4`, three seeds: without an owner | 3.9 to 4.6 s | 3.4 to 4.3 s |
| The same: timely a second | 3,290 to 3,450 | 2,970 to 3,030 |
| The same: served p99 | 0.9 to 1.0 s | 1.8 to 2.5 s |

**So the simulator shows little gain, and some loss.** The caller's window did most of the work: without it, an early form of these rules left the saturated machine at 46 to 49 s, against 50.
The loss is not explained. The model changed too, since a hot peer's turn at a shared core fell from 128 frames to 16, and that may be part of it.

| Live, one run each | Timely | Served p99 | Without an owner | Recovery |
|---|---|---|---|---|
| `fault:4`, with 1x at 3,000 a second | 2,850 a second | 1.35 s | 6.0 s | 2 s |
| 128 peers on one core | 99.4% | 0.77 s | 2.0 s | 9 s from the site's return |
| The same, before this, the window and the new data path | 94.6% | 3.2 s | 1.3 s | 14 s |

## What failed

- **Dating every urgent frame by the oldest waiting one,** so that it would not hide the queue. That inflated the delay, and callers on the saturated machine got a third less. It now applies only to a queue that the last turn left.
- **Ticks before frames.** In the simulator a tick passed the pieces of a body, and a chunk write took 12.8 frames in place of 6.5. A tick now ends its turn.
- **The guess that requests were the saturated machine's problem.** At a tenth of the load, roles still waited 20 to 37 s. Beats, proofs and health take about half of it, and a site's crash
  adds 1,400 suspicions and 290 handshakes a second. Starved peers now gather their suspicions, and a refusal starts no wide search. Each observer still dials the aggregators, which is the next thing to remove.

## The simulator against the rig

Its costs were not fitted again. At `fault:4` it is within 7% of the one live run in goodput, and gives 0 to 2 s for the recovery, but its gaps are 29 to 43% too short.
Before the window, at `fault:2`, it gave half the live goodput and three times the gap.
