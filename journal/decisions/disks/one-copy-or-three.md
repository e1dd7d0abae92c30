# One copy or three

A writer can send a chunk to each holder, or to one that spreads it. The second spares the writer's line, and costs round trips: asking who lacks the chunk,
the holder's own sends, and asking the holders to vouch. The writer never takes the spreading holder's word, so the rule for an acknowledgement is the same.

| | Three copies | One copy |
|---|---|---|
| `put` of 24 MiB at 10, 50 and 100 Mbit/s, live | At least 60, 12 and 6 s, by the line's speed | 21, 4 and 2 s |
| `ordinary-internet.toml`, simulated before the site cache: p99 of chunk writes | 207 ms | 260 ms, with one copy for chunks from 512 KiB |
| `overload-links.toml`, simulated: writes a second | 355, the links' limit | About 680 |

Neither wins everywhere, so both stay, in `router/op/put.rs`. A writer sends one copy when two copies of all that it is writing would not fit its line's window, and always for a file.
With that rule and the site cache, the second row is 126 ms. The first rule went by a chunk's size and by congestion. Among equal sites that saves nothing, since a holder's line is as thin as the writer's.

The holder that is spreading the fewest of the writer's chunks gets the next, and says now and then that it is still at work. If it stands still for 5 s, the writer
sends three copies. Falling back after 1 to 3 s sent up to six times the file at 1 Mbit/s. A holder that only keeps the chunk in a queue is [passed over](../../bugs/network/writes-waited-for-a-thin-holder.md).

With one of three holders at 5 Mbit/s, live writes of 4 KiB to 1 MiB had a p99 of 155 ms, against 78 ms with it dead and 68 ms with it sound.
That is one run on a busy machine.
