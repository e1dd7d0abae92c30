# The simulator

"Quiet" is an otherwise idle 32-core AMD EPYC virtual machine. "Busy" is a 32-core Xeon that other work kept at a load average of 45 to several hundred. There, CPU times can be compared roughly, and wall times not at all.

## One thread, or sites on many

`lanternway.toml` is 9 million requests and 40 million messages. The aim was to run it no slower than real time, and to deliver twice the 339,000 messages a wall second that madsim had delivered with empty hosts. That leaves 1.5 µs a message, with the real protocols in it.

Each site is a shard with its own queue and random stream. Time advances in windows of the smallest latency between sites, at most 5 ms. Faults, checkers and the sorting of mail run between windows, on one thread. One thread and many are the same code, so nothing had to leave the product.

The short run below is `lanternway.toml` with 8 s of load, 50,000 preloaded chunks, and the site dark from 3 s to 6 s: 8.4 million messages.

| Short run, quiet, at 19548f8 | Wall | CPU | CPU a message | Messages a second | Memory |
|---|---|---|---|---|---|
| 1 thread, while 16 other cores were in use | 44.1 s | 44 s | 5.2 µs | 191,000 | 1.4 GB |
| 32 threads | 12.3 s | 129 s | 15.3 µs | 686,000 | 1.8 GB |

Both gave one trace hash, and so did 6 threads on the Xeon. The full run took 457 s of CPU on one thread (busy, 2a9c30f), which is 81,000 messages a wall second, where madsim had given 68,000. One thread misses the aim by 3.5 times at best, so threads stay for a large run. They cost three times the CPU, so a sweep gives each core a seed of its own instead: 10,000 seeds took 438 s of CPU and 49 s on 16 threads (busy).

## From real time to under half of it

| `lanternway.toml`, quiet, 32 threads | Commit | Wall | CPU | Messages a second |
|---|---|---|---|---|
| Sites shared out by rayon for each window | `baseline` | 84.2 s | 872 s | 482,000 |
| Sites keep their threads; mail by value; events fetched ahead | 05bca36 | 50.4 s | 563 s | 762,000 |
| The largest site on three threads; audits on all (under `perf`) | 19548f8 | 38.5 s | 527 s | 997,000 |
| Threads stay awake; peers are not fetched ahead | 2a9c30f | 32.2 s | 823 s | 1,190,000 |

The middle rows are one run each. The first and last are the best of three alternating runs, the only pair for which the host had CPU to spare. The others took 104 s and over 125 s at `baseline`, and 96 s and over 100 s at 2a9c30f, whose virtual CPUs waited 665 s and 924 s for the host. So spinning buys 6 s for half as much CPU again, and on a starved host the aim is missed. Whether spinning makes that case worse was not measured. The protocols changed between the first two rows as well.

**The profile was flat, and most of its top was cache misses.** The top entry, at 5.2%, was the look-up of a link, and 93% of that was two loads. `Peer::step` spent 87% on its first load. The allocator took 8.4%, because one thread allocated each frame and another freed it. So each site now stays on one thread, frames of up to 88 bytes travel inside the event, and a frame's head takes one allocation instead of two. Three maps that every flush looked into were empty, but had kept a node, which was fetched each time. The last two changes help live peers too. With these and the split below, the short run went from 119 s of CPU to 81 s (busy, 6 threads, about 9% fewer messages).

**Every window waited for the largest site,** which has 7.5% of the work where a thread's share is 3.1%. It also had all 300 of the peers whose replication the checkers decode, which are now spread out. Its machines are only 100 µs apart, so making it several shards would have meant fifty times as many windows for everyone. Instead its client and two halves of its peers each publish the time that they have reached, and run at most 100 µs past the slowest. A barrier among the three would stall at every step on a busy machine, so a thread that is held up runs the slow part itself. The split depends on the scenario alone, because it changes the run.

**One thread had 6.4% of the work to itself,** and 10% with a million roles: as much as the largest site. That was moving each packet to its inbox, checksumming each founder's copy of the view, and auditing chunks and roles. Only a 16-byte slip for each packet passes through that thread now, and the rest uses all threads.

**Then the pool was the cost.** Scheduling, waking and stealing were at least a fifth of all samples at 19548f8, since a window is only about a millisecond. The threads now spin for up to 2 ms before they sleep, and a window never waits for one that has not begun.

**Fetching ahead mostly did not pay.** The queue knows the coming events, and we expected much from prefetching them. Three builds ran the short run side by side, on one thread each (busy, once):

| Fetched ahead | CPU |
|---|---|
| Nothing but the events | 77.8 s |
| Machines and links, for 16 events at a time (kept) | 73.2 s |
| Those, and the whole of the next event's 10 kB peer (3845bec) | 79.8 s |

What is left on one thread is the check of each acknowledged chunk against its holders' disks, and the final report. Hot roles make some sites heavier than others, and sites are still dealt out by size alone.

## A trace that stays small

At 20 bytes a step, the steps of the full run would come to about a gigabyte. But a run is a function of its build, scenario and seed, so the file needs only those, and enough to tell whether a replay is faithful. Every step goes into a running digest, which is written ten times a simulated second. The full run's trace is 0.7 MB.

The price is that `selvedge trace` takes as long as the run did. A role that reads the wall clock also differs on every replay, so a digest could never be narrowed to a step afterwards. The determinism check therefore has both processes produce a line for every step, and compares them as they come.

## Aiming faults from a shard

Faults are decided between windows, up to 5 ms after a peer reaches a mark. A sync takes 1 ms, so the moment would be gone. The peer and its disk stand still until the window ends instead. That is only a short pause, which the core must bear anyway.

## Histories alone catch little

The first sweep checked replicas only by what clients saw. Planted bugs showed how much that missed, since a replica's wrong vouch seldom meets the second fault that would make it a wrong answer.

| Planted bug | Seeds at first | What was added | Seeds then |
|---|---|---|---|
| `ack-before-journal-sync` | 602 | A replica's vouch is compared with its disk | 1 |
| `witness-hides-seal` | over 1,000 | Seals told to readers are compared with those told to owners | 1 |
| `move-ready-before-copy` | over 1,000 | The next holders' disks are read when a move ends | 9 |
| `trust-restarted-disk` | 972 | A set piece: one holder lags, one goes away, one is rolled back | 6 |
| `level-from-any-one` | 972 | The same | 217 |

`watch-proof-from-arrival` went from 565 to over 1,000. Its one catch had been a liveness failure, probably by luck. Five of 32 bugs are still missed, and why has not been worked out.

## What it found

[simulator-bugs.md](../../reviews/simulator-bugs.md) has each bug, with its cause and fix.

## Wrong guesses

Many early failures were the checkers' own: about 150 of the first 5,000 seeds failed, and 15 did once the checkers and the first bugs were mended.

- The simulated operator acted only until the declared roles had owners. Slots without a role wait for an order too.
- A joiner that stays out is not stuck. Two of three peers up may not admit a fourth.
- A slot need not equal its target. With two peers left it keeps its third holder, who may return.
- Two holders of four are no quorum during a move. A fence check that counted heads raised a false alarm.
- Bytes on a disk do not make its peer a source. They may linger from a dropped copy.
- A slow disk kept an operation for 40 s after its fault had ended.
- For a while the founding stage ended before any peer was up, because a flag's default excused everything. Faults then struck a fabric that had not been founded, and it rightly waited.

## The rules in detail

- A trace is text: the build, the seed and the scenario, then faults, views, activations and violations, with digests of every step. `selvedge trace` gets the details back by running the scenario again. It stops with a `determinism` violation if the replay departs from the file, and warns if the trace is from another build. `--steps` writes a line for each step. From a test, `Simulator::run_against` compares a run with a trace from another process.
