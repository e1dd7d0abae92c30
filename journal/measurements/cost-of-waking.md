# What a request costs a lightly loaded peer

On the main job a request costs the peers about 400 µs, while three busy peers serve a 64 KiB read in 50.
The aim was to design that difference away. It mostly stayed, and this page says where it lies.
It describes the system before trunks and the cache, which [doubled the cost](cost-of-forwarding.md).

The **busy** machine is a 32-core Xeon VM with a load average of 40 to 150. The **quiet** one is an idle
32-core EPYC VM. Times drift by a tenth from run to run on both, so variants ran at the same moment, as
separate fabrics with one seed. Two such runs of like builds then agree to about 2%.

## Counts

200 peers with 37 requests a second each and no fault, counted by `perf stat` on the busy machine over 8 s,
from 30 s into the load. All of a peer's background work is included.

| For each request | `c25b401` | `51935ac` |
|---|---|---|
| System calls | 12.2 | 11.5 |
| Waits of the event loop | 3.62 | 3.23 |
| Context switches | 5.13 | 4.79 |
| Socket reads; socket and file writes | 2.38; 2.91 | 2.28; 2.82 |
| Settings of the timer | 1.35 | 1.24 |
| Reads of the page cache | 0.70 | 0.71 |
| Syncs, each with two hand-offs between threads | 0.30 | 0.29 |
| Page faults | 0.36 | 0.44 |

So there was already one read and one write for each frame, and no hand-off for a chunk read. The simulator
gave the frames, apart from heartbeats and proofs:

| Kind | Share of requests | Frames that peers receive for each | Syncs for each |
|---|---|---|---|
| Chunk read | 70% | 1 | 0 |
| Role read | 20% | 2, and a hand-over if the role is busy | 0 |
| Role write | 7% | 5, and up to two hand-overs | 3 |
| Chunk write | 3% | 3, and **8.8 to compare the copies afterwards** | 3 |

Packets, from the sockets' counters of 60 peers on loopback: clients sent 1.37 with data and 1.26 bare
acknowledgements for each request, peers sent clients 2.08 and 0.15, and each other 1.02 and 0.79. A request's
acknowledgement already rides on its answer. The rest acknowledge the last message of an exchange, which TCP must do.

## Where the time goes

| Share, quiet machine | Work |
|---|---|
| 24% | Switching to the process, and waking others |
| 12% | The two disk threads |
| 11% | TCP's sending, which on loopback includes the other end's receiving and waking it |
| 9% | The core |
| 6%, 5% | tokio; the links and the loop |
| 4%, 2% | AES-GCM; rustls |
| 3%, 3% | The allocator; copies outside the kernel |

No function of ours has 1%. On the busy machine, the function that only adds a key to a list took 7 µs a request.
We read that as cache misses: a peer that has slept for 7 ms finds nothing warm. The VMs have no counters to prove it.

The delay that imitates distance wakes a peer twice for each frame from another peer. A fabric without it
took 368 µs a request beside one that took 416, though it also hands over no replies. So up to an eighth of the figure is
the emulation's.

## Fewer frames

| Change | Frames a request, simulated | Verdict |
|---|---|---|
| One holder compares a written slot for all three | 0.265 to 0.108 | Kept |
| A read's reply is handed over only if that beats the commit already under way | Hand-overs 0.153 to 0.130, and as many replies | Kept: the storm p99 stayed at 144.8 and 140.9 ms |
| Only the best replica gets a hand-over | 0.130 to 0.083 | Dropped: the storm p99 rose to 145.9 and 142.1 ms, and it comes first |

Every holder that stores a chunk used to ask both others about its slot 10 to 20 s later. Now a holder that is
asked with its own digest drops that plan, since the asker has the same chunks and asks the third holder too.
The first draft dropped any planned comparison. That would have left a holder without a chunk that it knew it lacked,
if a second holder lacked it too. So only plans that a write made are dropped.

A 256 KiB chunk and its head were a few bytes over one piece, and cost a second write. Pieces are now 257 KiB.

## Cheaper wake-ups

Microseconds a request, 80 peers with 40 requests a second each, three runs of 36 s on the quiet machine:

| Variant | Run 1 | 2 | 3 | Verdict |
|---|---|---|---|---|
| `c25b401` | 465 | 425 | 427 | |
| `51935ac`: fewer comparisons, no flush in a round without inputs, no idle poll of the listener | 470 | 418 | 433 | No gain here |
| And one code unit | 468 | 420 | 434 | Dropped |
| And whole-program optimisation | 459 | 406 | 426 | Dropped: 2%, for a build of 197 s and not 56 |
| `51935ac` asking for huge pages for its code | 463 | 422 | 419 | Dropped. The one peer that was looked at had got none |

The guess was that the second row would gain a tenth. With 80 peers the comparisons already share frames, and that
commit also has other work's changes, but neither excuse was tested.

Other trials, on the busy machine unless said:

| Trial | Against | Result |
|---|---|---|
| Code in shared huge pages | 485, 423, 356 | 444, 408, and 339 or 354, on a saturated machine. It adds 3 to 4 MB to each resident size, and needs a linker flag and unsafe code |
| Code copied into private huge pages | 592, 505 | 722, 604. Peers no longer share it in the processor's cache |
| The heap in huge pages | 485, 423 | 483, 411, for 13 to 22 MB a peer |
| Cubic in place of BBR | 592, 505 | 587, 513 |
| Each peer pinned to a core | 592, 505 | 638, 577 |
| 80 peers on 4 cores and not 24, quiet machine | 426 | 376 |

Skipping the poll of the disk's queue while nothing runs was on main for one commit, `4dd5ee0`. A late wake-up could
use up the waker and leave the next result waiting. It had about 0.5% to gain.

## Not built

| Option | Most that the profile allows | Why not |
|---|---|---|
| The loop on a thread of its own, with epoll and no tokio | 6 to 10% | Every HTTP request would cross threads twice |
| Journals written in place, directly from the loop | About 5% | A file's length would no longer say where its log ends. Recovery is the last code to risk for that |
| Syncing on the loop | Two switches a sync | A stalled disk would stop the heartbeats |
| Pausing to gather frames | Nothing | Frames are 7 ms apart, and the pause needs a wake-up of its own |

The cost is about 90 µs for each switch, and two of the five switches are for frames that the protocols need. What
lowers it is load: one build took 360 to 490 µs while the busy machine was saturated, and 590 to 700 while it was not.

## A loss, and its cause

`46cbf15` and `c25b401` ran the whole main job in turn on the quiet machine. The peers took 267, 272 and 252 s of CPU against
244, 251 and 239, although `46cbf15` sends fewer frames for each write.

Times could not find 7% on the busy machine, so a throwaway counter in the simulator tallied what reaches the peers, in
steps of 5 s. This is `lanternway-small.toml`, seed 1, from second 5 to 40:

| For each request | `c25b401` | `46cbf15` | `c10219c` |
|---|---|---|---|
| Frames | 2.35 | 2.33 | 2.27 |
| Of those, levelling's | 0.33 | 0.35 | 0.29 |
| **Wake-ups by the timer** | **0.12** | **0.26** | **0.15** |
| Links dialled in seconds 5 to 10, in all | 0 | 4,700 | 0 |

Both causes were levelling's.

- [Pacing](storm-tail.md#pacing-levelling) asks one fellow every 20 ms, and each turn set a timer. A due turn now waits up to 80 ms for
  the peer to wake for something else, which in the main job takes 5 ms.
- Spreading a new peer's first comparisons slot by slot (`1258d5e`) was meant for 4,000 peers. At 200 it split the shared messages, and left handshakes
  for the load's first seconds. It now begins above 512 members.

| Other suspect | Evidence |
|---|---|
| A lookup of detours for every frame | All of the detours' code is 0.2% of a live profile |
| The rewritten proofs of majority contact | The watch's frames fell from 0.25 a request to 0.24 |
| The wide first window, and the threads that helped to send | Not isolated. The first acts only as a socket opens, and the second at 128 MiB a second, where these peers send about 3 |

Then `567a6ed` and `c25b401` ran seed 1 in turn on the quiet machine: 243, 233 and 236 s against 238, 248 and 255.
Later `492f1f6`, with other work's changes too, ran seeds 1 to 3: 245, 247 and 251 s against 256, 238 and 246. So the loss is gone, and no gain is shown.

## Among 4,000 peers

One run on 255 machines gave 3,040 requests a core-second at `1c64b31`, and another 2,050 at `46cbf15`. We looked for a cost that
grows with the fabric. The same tally, for `lanternway.toml` without its fault, over the load's first 25 s:

| | `1c64b31` | `46cbf15` |
|---|---|---|
| Frames for each request | 2.08 | 2.18 |
| Of those, levelling's | 0.17 | 0.27 |
| Wake-ups by the timer, for each request | 0.18 | 0.22 |
| Links that peers dialled before the load | 263,000 | 106,000 |
| **Links that they dialled under it** | **55,000** | **199,000** |

So `1258d5e` moved 145,000 handshakes from the founding into the first 40 s, and the figure is taken over seconds 2 to 14 of the load.
Accepting a link took 280 to 560 µs on the busy machine. At that price for each end they would need 5 to 10 cores, of the 24 that the runs
differed by, if the load followed the founding as closely as it does in the simulator. That is paid once in a fabric's life.
It can't explain why the clients' CPU rose too.

Nothing else was found. No function of a peer has 4% of the simulator's profile at that size. One pool of live links answered a
request in 25, 36 and 27 µs with 4,000 links open, and in 40, 23 and 55 with 40.

## What is left to take

| Share of the frames in a calm run of 200 peers | What they are | Why they stay |
|---|---|---|
| 62% | Requests | |
| 14% | Appends and their answers | |
| 11% | Heartbeats, patrols and proofs | They set the time to fail over |
| 8% | Replies that are handed over | They lower the storm p99 |
| 5% | Comparing a slot after a write | A writer that heard all three holders could call it off with its next request. The third copy would then rest on a client's word |
