# A guided build, and huge pages while a peer is busy

## The problem

`42cdcdf4` serves 2.45 times the requests of `ef8cb30d` for each CPU second, and the goal is 3. [A round waits for memory](cold-rounds.md), so this asks for which memory.
Unless said, figures are of 48 peers in six or eight sites, with 37 requests a second each, without link-time optimisation, on four cores of a busy EPYC virtual machine.

A request is 2.7 to 2.9 rounds of the event loop. A round that takes one datagram and sends nothing costs 120 µs, and the mean is about 250.
Each sample of the loop's thread was classed by the instruction before it:

| The kernel | A load | No load, so probably fetching code | libc and the clock |
|---|---|---|---|
| 32% | 35% | 25% | 8% |

A small program followed 200 pointers after each sleep of 10 ms. A load took 485 ns in scattered small pages, 313 in huge pages, and 171 within 64 KiB.
With all 200 prefetched first, it took 65, 33 and 14.

## A profile-guided build

Two fabrics of 28 peers in four sites ran at the same moment, on seeds 1 to 3. Both programs had link-time optimisation. The training had another size, a site's loss and HTTP.

| µs a request | Unguided | Guided | |
|---|---|---|---|
| Peers | 591, 560, 522 | 498, 433, 426 | −16%, −23%, −18% |
| Clients | 234, 217, 194 | 197, 181, 182 | −16%, −17%, −6% |

The samples that follow no load fell from 25% to 14%.

That profile had seen neither `bench` nor `sweep`. In two alternating runs, six cases of `bench` served 7 to 60% more for each core-second, though the unguided runs differed by up to 70%.
Twenty seeds of `sweep` took 2.5 and 2.1 s, against 2.8 and 2.7. The stored profile has both, with a hundredth of the weight.

Splitting functions into hot and cold parts, with ext-TSP placement, shrank the hot code from about 4 MB to 1.3. It gained nothing: 427, 383 and 348 µs, against 417, 382 and 352.

**A wrong guess,** made twice: that this gains 7%, and so is not worth a stored profile. That figure was from `ef8cb30d`, without link-time optimisation.

**Going stale.** Counts are found by symbol, and Cargo salts symbols with a hash of every dependency and setting. So one new dependency would silently void them all.
The wrapper that names the profile also replaces that salt with the package's name and version. An edit then costs only the functions whose branches it changes.
Another compiler or version voids everything, and the build is then an unguided one. A wrapper is needed anyway, since `rustflags` can't hold a path that is relative to the project.

**The price** is a generated file of 6 MB, of which git stores 1.5 MB each time, and a step before each release. A user's own program gains nothing.
Peers end by being killed, so the counts are kept in mapped files. That rules out counting the targets of indirect calls.

## Huge pages

The peers of one fabric were dealt into four groups, and each round was compared with the mean of those that read and sent the same kinds of packet. It is one run, which resolves about 1%.

| The heap | The event loop's CPU | A peer's heap, MB |
|---|---|---|
| In small pages | | 13 to 16 |
| Its first 6 MB in huge pages | −2.9% | 17 to 26, with the next row |
| And only whole huge pages are given back | −4.7% | |
| All of it in huge pages, and nothing is given back | −6.5% | 30 to 41 |

Huge pages were dropped twice before, for their memory. So now only a peer that has 512 MiB and uses a hundredth of a core takes them, which bounds the peers that grow by the machine's cores.
It collapses those stretches of its first 64 MiB that are a quarter full. A peer that falls idle gives small pages back again as it frees them, but keeps what the collapse added.

That rule was not timed alone. A guided build with it and with near datagrams took 428 µs and 0.6 page faults a request, against 457 and 1.9 with neither, in one run.

**An idle peer gained nothing** from all of this together. In one run of 50 peers with idle clients, that build took 2.9 ms a second, as did the unguided one from before near datagrams.
It switched 20 times a second against 16. The heap's thread wakes 0.25 times, and the rest was not traced.

## What failed: prefetching

Each round drew one trial at random, so these resolve under 1%. The addresses were learned from what earlier rounds had left on the stack, and the code's from a profile.

| Prefetched as a round begins | That takes, µs | A round, µs |
|---|---|---|
| Nothing | | 204.3 |
| The stack | 0.1 | 204.3 |
| And the commonest 60, 150 or 300 lines | 1.6, 3.1, 5.9 | 203.4, 203.0, 200.2 |
| 150 lines, and the eight commonest pages whole | 4.2 | 201.5 |
| 150 lines, and 1,200 of code | 13.7 | 200.4 |

That is 2% for code that nobody would want to keep. A trace of single steps shows why: beside the stack, nearly every round touches only 70 lines, in 40 pages. The other waits differ from round to round.

## On the twentieth

**The goal is missed.** `ec6184cf`, as `cargo install` builds it, serves 2.7 times the requests of `ef8cb30d`. Its profile was half an hour of edits old. These three runs were made in this order, alone on 32 cores.
The old program was the workspace's release build. No request failed, and no promise broke. This compares whole builds, with near datagrams.

| | `ef8cb30d`, seed 1 | `ec6184cf`, seeds 1 and 2 |
|---|---|---|
| Peers' CPU seconds | 551 | 203, 201 |
| Requests for each of those | 613 | 1,666, 1,681 |
| Clients' CPU seconds | | 81, 80 |
| Storm p99, ms | 135 | 130, 134 |
| Wake-ups a request | | 4.80, 4.82 |

That is 14% less than [`42cdcdf4` took](figures-of-42cdcdf4.md), where the small fabrics promised 24%. The cause was not traced.
A guess is that the kernel's share is larger where most cores sleep, and a guided build does nothing for that.

## What is left

| Share of the guided build's profile | Work |
|---|---|
| 46% | The kernel: sending and waking the imitated network, syncs, receiving and switching |
| About 10%, in a run of 14 s | Rounds for trunks, in and outside the kernel. Each trunk carries bodies until its window has grown to their size |
| 4% | Copies |
| 4% | Anti-entropy, probably a new fabric's first comparisons |

The disk threads take a ninth of the CPU, and each sync sleeps about four times, which is most of the wake-ups above the floor. Logs written in place would spare the inode's write, which is 1.9%, and were not built.
