# What trunks and the cache cost in CPU

The aim was 2,400 requests a core-second in `lanternway-small.toml`, as at `19a02d8`. It is missed.
A request cost 2.1 times as much as then, and [a second round of changes](#the-second-round) took about a seventh off that.

A live profile is flat. The kernel has two fifths of it, and no function of ours has 2%. So the cost follows
[the number of wake-ups](cost-of-waking.md), and a frame between sites now takes three. A throwaway tally in the simulator, with 400 peers in 10 sites
and 15,000 requests a second, found 8.4 frames for each request. Before trunks, 200 peers had 2.3.

| Change | Result | Verdict |
|---|---|---|
| A written slot is compared only if a receipt is missing | Levelling's frames fell from 7,200 a second to 1,400 | Kept |
| A trunk's end expects no answer to an answer or a receipt | Probes fell from 470 a second to under 300 | Kept |
| Only replicas within 4 ms of the best hand a reply over | About 4% fewer frames. With the two rows above, the storm p99 of `ordinary-internet.toml` went from 145, 139 and 173 ms to 155, 136 and 173, and of `partial-cuts.toml` from 184 to 207. | Dropped, and never on main |
| Small frames take their own links where the trunk is lossless; the alarm is put off when its deadline goes; the watchdog sleeps | 1,022, 1,059 and 1,062 requests a core-second became 1,407, 1,357 and 1,427 | Kept. The three were not timed apart. |

The last row is `selvedge run` with 100 peers in 10 sites, 7,500 requests a second for 15 s and no fault, built without link-time optimisation.
The two builds took turns on an idle machine of 32 cores. The shortcut does nothing on a path with loss, so it does not help on an ordinary internet.

## Against `19a02d8`

The builds took turns three times on the same machine, with all of the kept changes. The three loads ran at once, and that overloaded the first:
its calm p99 was 0.5 to 2.6 s with the old build, and 3.7 to 10 s with the new, in which 583 to 3,854 requests failed.

| | `19a02d8` | Now |
|---|---|---|
| `lanternway-small.toml`, requests a core-second | 2,258, 2,395, 2,546 | 1,133, 1,134, 1,162 |
| 400 peers on an ordinary internet: calm cores of peers, clients and the relay | 4.6, 4.5, 3.8 | 5.4, 5.9, 5.7 |
| Of those, the peers' | 1.3, 1.3, 1.1 | 3.9, 4.2, 4.1 |
| 48 peers at one request a second for 80 s: seconds of CPU | 9.4, 9.2, 8.6 | 15.3, 15.5, 15.7 |
| Each one's anonymous memory, MB | 5.4, 5.8, 5.8 | 6.5, 6.3, 6.4 |

## The second round

Both builds count the same thing: all threads of all peers during the load. In both, the imitated distance wakes a peer twice for a frame from another site.
The tally now also counted wake-ups, taking inputs under 150 µs apart as one. These are simulated, with seed 1.

| Change | Result | Verdict |
|---|---|---|
| Chunks pass a lossless trunk by if they fit the link's first window (`0402b97f`) | `lanternway-small.toml`: 4.8 frames and 47 kB between peers for each request became 3.1 and 19 kB. The profile `clean` with 200 peers: 3.9 frames became 3.1, and the bytes stayed | Kept |
| 50 clean packets renew a trunk's finding of no loss (`49e91b5c`) | Not measured. A trunk that is passed by took about as long to send 2,000 as the finding lasts | Kept |
| A turn of anti-entropy asks up to eight fellows of one site (`752ab332`), and a frame that nothing answers brings its ping along (`c2f8203b`) | `ordinary-internet.toml`: 17.2 wake-ups a request became 13.6. The pings' part is about 0.2 | Kept |
| Probes, health looks and disk surveys run early if the peer is awake (`93720162`) | 13.6 became 12.7. An idle peer's 25.9 wake-ups a second became 23.1 | Kept |
| Answers for a client go straight from the holder to the client's near end | The client no longer heard that its trunk was lossless, and went back to it for good | Dropped, and never on main |

Over these changes the storm p99 of `ordinary-internet.toml` went from 152 to 143 ms, and its median chunk read and its bytes between sites stayed.
Anti-entropy is half of that scenario's frames. It runs only after the founding, the loss and the return, so it is much of the burst that a return needs.

**Loopback flatters the first row.** Its first window is hundreds of kB, and a simulated link without a network has none. On the internet only chunks
under 14 kB fit. The change does nothing on a path with loss, and little among more than 256 peers.

Live figures are from a shared machine with a load average of 70 to 85, so only builds that ran at the same moment can be compared.

| Seconds of the peers' CPU | `19a02d8` | `22c922f8` | `9d924b14` |
|---|---|---|---|
| 50 peers in 5 sites, 60,000 requests in 20 s, seeds 1 and 2 | 24.5, 24.1 | 40.5, 39.5 | 34.7, 33.2 |
| 48 peers at one request a second for 80 s | 10.2 | 18.3 | 16.7 |

So a request still costs 1.4 times what it did, and an idle peer 1.6 times. `lanternway-small.toml` itself, and the ordinary internet, got no clean live run.
At a load average of 195, `19a02d8` served all of the former with a calm p99 of 3.3 s. `22c922f8` refused 74% of its chunk reads, and `9d924b14` 64%.

What is left is 1.16 times the wake-ups, each 1.2 times as dear. A wake-up finds the processor's caches cold, so it pays for all the code that it passes.

| Tried live, beside an unchanged build | Result | Verdict |
|---|---|---|
| mimalloc keeps free pages for 20 s, not 1 | A quarter of the page faults, 3% less CPU, and 9 MB more at the peak | Dropped |
| glibc's allocator, with high thresholds; jemalloc | 3% less; 1% more | Dropped: too close to the noise |
| A profile of 20 peers that return | Each takes about 0.15 s in its first 6 s, and no function of ours has 2% | Nothing to remove |

## Not built

| Option | Why not |
|---|---|
| Acknowledgements ride on QUIC's data | The guess was that quinn does not do this. It does. |
| A longer delay for QUIC's acknowledgements | The congestion controller would read it as a queue. Its samples would need correcting first. |
| A chunk's home is the trunk's near end | It saves a miss one of its body's four hops. But the end of the trunk to the largest site is the busiest already, and a fabric of few sites would cache on few peers. |
| Hot roles keep their own QUIC links on a path with loss | About a tenth of the frames. But a link that carries one frame at a time wakes both ends again for each acknowledgement. |
| The imitated distance wakes a peer once | Such wake-ups are about a quarter of all in `lanternway-small.toml`. It would raise the figure, and no real peer would gain. |
| A busy client goes straight to the far end | It would save about 15% of the frames. A reply that a replica hands over would then go round by the owner's site. |

## After the second round

The builds took turns, alone on 32 cores, with seeds 1 to 3.

| | `19a02d8` | `5e6e28c0` |
|---|---|---|
| `lanternway-small.toml`, requests a core-second | 2,271, 2,278, 2,272 | 1,203, 1,269, 1,292 |
| Its storm p99, ms | 145, 142, 140 | 147, 146, 144 |
| Its bytes between sites, GB | 22.5, 20.4, 20.4 | 11.3, 11.1, 11.2 |
| 400 peers over the relay, ordinary profile: storm p99, ms | 1,389, 1,382, 1,517 | 143, 140, 164 |
| Their failed requests | 16, 0, 2 | 0, 0, 0 |
| Their calm cores, with the clients and the relay | 4.8, 4.3, 4.1 | 5.2, 5.3, 5.3 |
| Of those, the peers' | 1.5, 1.3, 1.3 | 3.7, 3.8, 3.8 |

The old build's third run over the relay could not read one chunk back in time.

In a second series, the first baseline (`8b212a6`) took turns with `2bc2c8bc` on `lanternway-small.toml`. It served 2,094, 2,157 and 2,369 requests a core-second against 1,257, 1,283 and 1,329.
Its storm p99 was 147, 145 and 142 ms against 147, 146 and 144, and it sent 21 to 24 GB between sites against 11.
