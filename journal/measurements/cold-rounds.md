# A round waits for memory

## The problem

`5edfcb11` serves 1.89 times the requests of `ef8cb30d` for each CPU second, and the goal is 3. The [roofline](../decisions/views/direct-datagrams.md#the-roofline) is 264 µs and 2.6 wake-ups a request.
These figures are of 48 peers in eight sites, with 37 requests a second each, on the ordinary network and four cores of a busy EPYC machine. Without link-time optimisation a request took 670 µs and 4.7 wake-ups.

| µs | Work |
|---|---|
| 195 | The core's logic, of which about 55 asks machines for work that they don't have |
| 85 | Sending, in the kernel. Two fifths of that wakes the imitated network |
| 70 | The disk threads, over half of it in syncs |
| 57 | The links and the event loop |
| 47 | Waiting, switching and interrupts, in the kernel |
| 45 | Ciphers: 27 for datagrams, and 18 for TLS |
| 41 | tokio |
| 32 each | Receiving, in the kernel; allocation |
| 21, 16, 12 | Clocks; copies; page faults |
| 5 each | Hashing; parity; quinn |

A load that every round makes once has about 200 ns of samples in each round, whatever it loads. So a round is some 575 waits for memory, and instructions hardly count.
Each round was also timed and labelled with its inputs. One that only drops a second copy takes 27 µs, since it follows another. After a sleep the least is 85.

| A round that | µs | For each request |
|---|---|---|
| Serves a chunk within the site | 170 to 200 | 0.46 |
| Serves one to another site | 280 | 0.16 |
| Misses the cache, and then fills it | 180, then 250 to 390 | 0.17 each |
| Answers a query; a witness | 180; 130 | 0.18 each |
| Takes a record; the end of its sync | 145; 110 | 0.12; 0.18 |

## Trials

Runs differ by more than most gains. So the peers of one fabric were dealt into four groups, and each round was compared with the mean of its label. That resolves about 1%.
Where groups run different programs it resolves about 3%, since a larger group keeps its code warmer.

| Trial | The event loop's CPU | Verdict |
|---|---|---|
| Racks of seven small blocks in front of mimalloc | −3.0%, −2.7%, −2.3%, −3.8% | Kept, in mimalloc's own sizes. Allocation fell from 4.8% of the profile to about 2% |
| The last crate at level 3 | −1.6%, −1.7%, +1.2% | Kept, for what it does to loops over bodies |
| Dozing through reads | Not timed alone. The idle machines' share of the profile halved | Kept |
| mimalloc never gives memory back | −2.6%, −2.3%, −0.2%, −1.8% | Dropped: a peer must shrink after a burst |
| It gives memory back after 10 s, not 1 | −1.2%, 0%, −1.8% | Dropped: 2.6 MB more for each peer |
| The heap in huge pages | −1%, −6% | Dropped: 8 MB more for each peer |
| Shared code in huge pages | −1% | Dropped |
| The sampled functions side by side, at level 3 | −1.7%, −0.7%, +1.2% | Dropped |

**The level.** The program's own crate is built for size, since it only parses and prints. But link-time optimisation runs at that crate's level, so the installed program was never vectorised.
The profile showed it: parity was summed one byte at a time.

**Dozing.** Any request to a holder or an owner woke the data plane, whose flush asks every machine for work. Now these leave it dozing: a read of a chunk that is held, unless other work waits for the disk;
a query or an acknowledgement that an acting owner takes without writing; a fill, until the cache has a batch; and receipts and summaries. Writes still wake it.

A wrong start: sampling by process gave 14% to the scheduler, since the sampler sets a timer at each switch. Sampling by core does not.

## Wake-ups that nobody needed

The labels showed two. The first counts are the old limits of the simulator's tests of costs, which are set a little over what is measured. Each is for one kind of request with its upkeep.

| Change | Wake-ups for each request |
|---|---|
| A receipt for a third copy is a quiet datagram, read within 200 ms. It is still sent twice, since a lost one could name a sound peer | A chunk write: 10.7 to 7.1 |
| An owner ends its timer for resending once every member has answered | A role write: 13.2 to 10.9 |

A task that looks at the peer's address always had a timer of tokio's pending, so each wait for the sockets set and cancelled one in the kernel. That was 0.6% of the profile, and the task now has a timer of its own.

## The pace of large bodies

Direct bodies left at 200 Mbit/s at most, so 1 MiB took 42 ms. They now keep their trunk's pace up to 800 Mbit/s, in bursts of the same size. Nothing is sent again, so the receiver's socket must last while it is busy:
a trunk's end whose own socket has under 1.6 MB reports a lower pace, down to the old one. Simulated, on 48 peers without caches, seeds 1 and 2:

| 1 MiB, ms | `ef8cb30d` | 200 Mbit/s | 800 Mbit/s |
|---|---|---|---|
| Median | 26, 26 | 53, 53 | 24, 24 |
| p99 | 151, 137 | 164, 153 | 168, 149 |

So the cap cost the median, and the p99 is still about a tenth over. Bursts of 4 ms of that pace saved 0.07 wake-ups a request, but the p99 was 196 and 167 ms against 159 and 161.
At the higher pace a line sometimes overflows: 1,196 packets in one run of six.

## Together

`e5ccf81f` took turns with a build from before this work, on seeds 1 to 3, without link-time optimisation. No request failed. This compares whole builds, so it includes quiet beats and a cheaper imitated network.

| For each request | Before | `e5ccf81f` |
|---|---|---|
| Peers, µs | 757, 742, 679 | 625, 613, 625 |
| Clients, µs | 285, 260, 247 | 244, 225, 236 |
| Wake-ups | 4.86, 4.68, 4.77 | 4.21, 4.21, 4.19 |
| Packets | 14.5, 14.4, 13.6 | 13.4, 13.8, 13.2 |

That is 1.19 times the requests by medians, where the goal needs 1.6.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Requests within a site as datagrams | None in CPU: a witness takes 123 µs by TCP and 134 as a datagram. About 1.6 packets a read | Bodies from several homes could overflow a reader's socket, and a loss would cost a poll |
| A home does not say that a chunk is coming | 1.3%, and 0.4 packets | A dead home would cost its readers a far round trip, and callers measure their site's load by that answer |
| The third replica syncs with its next record | 2% | It is the one that commits when another is slow |
| AES-GCM for pieces | 1.3% | It does not survive a repeated nonce |
| Logs written in place | 1.5% | Recovery would have to find a log's end. Reads from the page cache are made in place already |
