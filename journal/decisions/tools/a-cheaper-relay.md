# A cheaper relay, but not a kinder one

## The problem

In [a tenth of Lanternway](../../measurements/figures-of-5edfcb11.md) the relay took 298 of 1,038 CPU seconds, or 26 µs for each packet. It had two threads for each site, which slept once for every two packets.

## Trials

40 peers in eight sites took the main job's mix at 1,500 requests a second for 14 s, in development builds on four cores of a busy machine. The first three rows took turns.
The last two ran once, under `perf`. No request failed.

| Relay | Its CPU seconds | Sleeps, thousands | Peers' CPU seconds | Frames a request | Share of the peers' profile in `tun_net_xmit` |
|---|---|---|---|---|---|
| Two threads for each site | 8.6, 8.4, 8.6 | 200 to 210 | 20.5, 19.5, 19.5 | 3.73, 3.34, 3.54 | 5.6% |
| One for every two cores | 7.6, 7.5, 6.3 | 104 to 118 | 19.5, 18.7, 16.7 | 3.43, 3.46, 3.32 | |
| **One for every four cores** | **6.7, 6.7, 6.6** | 62 to 66 | 17.7, 19.4, 16.4 | 3.09, 3.59, 2.93 | 4.8% |
| The same, pinned to a core | 6.2 | 68 | 15.9 | 2.91 | 5.6% |
| The same, looking at its devices every 0.2 ms and never woken | 6.1 | 36 | 18.6 | 3.01 | 1.4% |

So the relay takes 22% less. Lines, queues, loss, jitter and packet sizes have the same code. A held packet may be 250 µs late, where it was 200 and the kernel's timer slack of 50.
The price is that a thread can't borrow idle cores, so four cores' relay carries what one core can.

**The peers gain about 1% that is not theirs,** since they less often have to wake the relay. Take that off any comparison with a release that is timed on its own relay.
Their CPU for each frame did not change measurably. They had fewer frames in two of three turns, which was not traced. An exact comparison builds the older release with this relay.

That price was too high for [the tenth](../../measurements/fitting-1000-machines.md#the-tenth-on-one-machine), so the relay now has a thread for every two cores.

## Dropped

- Pinning gained nothing: the clients' CPU, which it can't affect, fell as much in that run.
- Looking on a timer spares the peers 4% of their CPU, and added 1 ms to the median read.

## What is left

Writes to the devices take 64% of the relay, and reads 13%. A write runs the receiver's IP, TCP and UDP and wakes its process, which a real host would do for itself.
Joining a flow's packets on the way in, or taking them uncut on the way out, would save most. Both make the peers' own system calls cheaper too, so neither was built.
Joining a site's hosts in the kernel would only move that work to the senders.

## On a machine that is far overloaded

With a load average of 200 to 330 on 32 cores, few threads seem to add delay. The median read took 6 to 22 ms, while `ef8cb30d` took 2 to 4 beside it.
In one pair of runs of one build it took 28 ms with one thread, and 19 with four. With a lighter load the medians were alike.

## The clients, and HTTP

The load's generator now shares its client's thread and kind of timer. The client itself was not changed: no function of it has over 4% of its profile.
Two fabrics of 32 peers in eight sites ran at the same moment on that machine, at 600 requests a second each. The new build is `512ee911`, built as `dist`. No request failed.

| CPU seconds | Clients | Peers |
|---|---|---|
| `ef8cb30d`, against the new build | 4.8, 4.9, 5.3, 5.4 against 4.1, 4.3, 4.7, 4.4 | 15.7, 15.5, 16.9, 17.1 against 12.7, 13.2, 13.8, 13.7 |
| The new build, against itself with a fifth through HTTP | 4.4, 4.3, 4.4 against 4.2, 4.1, 4.5 | 13.7, 12.9, 13.0 against 14.6, 13.8, 15.6 |

Delays let the new clients batch more, and they too wake the relay less often. Two calmer pairs of 18 peers gave them 10 and 11% less than `ef8cb30d`.
The gateway and hyper are 0.6% of the peers' profile, so they were left alone. The cost of HTTP is its extra hop.
