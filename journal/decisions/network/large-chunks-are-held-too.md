# Large chunks are held too

**The problem.** With chunks of up to 4 MiB on lines offered twice what they carry, served reads took up to 40 s, live. The goal was an answer or a refusal within 3 s. `scenarios/large-chunks-on-full-lines.toml` shows the same in the simulator.

**The cause.** A caller that has gone past 128 requests, and keeps offering more than moves, is held to a second's worth of chunks. But a chunk of 1 MiB or more was taken for a file's part, and of those 128 could always wait. Here that is 13 s of the line. A surplus read of that size could also still make its cache fetch it.

Files don't need the exception: their transfers ask again when the line is full. So it is gone, for reads and writes.

| Seed 1, stand-ins, no cache; served p99 in seconds | Before | After |
|---|---|---|
| The first 20 s | 28 over 30 s, and at least 12 in every second | 18 |
| While the caller is held | | 2.5 to 3.0, and refusals take under 1 ms |
| After the hold has lapsed | | 13 |

**The goal is met only during a hold.** The rest follows from a promise: a program with at most 128 requests in flight is never refused. A flood can't be told from such a program until it passes 128, which takes 10 s here, and those 128 then wait 13 s. A hold lapses after 30 s for the same reason, since a program that repeats what was refused looks like a flood.

**Rejected, by counting:** holding a caller again after a lapse if it outruns its line for three more seconds. That would give about 7 s, and refuse for ever a program that backs off for longer. A limit in bytes as well as requests would meet the goal, and change the promise.

With caches of 20 MB a peer, the served p99 was 10 to 13 s in each phase of a coarser run. That was not traced, and nothing was run live.
