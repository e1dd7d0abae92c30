# How holders level their chunks

## The problem

A holder that was away must not say "not found" until it knows every name that the others acknowledged.
It may have missed one chunk or all 60 GB, and its slot's roles wait for the same step.

## Names first, bodies later

Waiting for bodies would tie a slot's recovery to the repair bandwidth: 60 GB at 64 MiB/s is a quarter of
an hour. A correct answer needs only the names. So a holder *learns* names, which become *wanted*, and
answers "unavailable" for those until a background fetch brings the bodies. A move ends only when nothing
is wanted.

Wanted names are written to the segments and synced before a learn ends. Keeping them in memory alone
would be cheaper, but a holder is trusted once it has learned, and an orderly restart must not then turn
them into "not found".

## Finding the difference

| Option | Cost of one missed chunk among a million, in 49 slots | |
|---|---|---|
| Send the names of each slot that differs | 650 kB (arithmetic) | Follows the slot's size |
| A log of recent writes for each pair | Least | Useless after a rollback, a wipe or rot, so a second method would be needed anyway. Not built. |
| An invertible Bloom filter | One round trip | Needs a guess of the difference, and a pass over the slot for each guess. Not built. |
| **Range digests, split 16 ways** | 2.8 kB (measured) | The index's pages already hold the digests, and the answerer keeps no state |

A digest is a count and two 64-bit sums of the names. A range is listed when it has at most 16 names, or
when the counts show that the asker lacks an eighth of it. All ranges for one pair of peers share messages.

Measured with `cargo run --release -p selvedge-chunks --example measure -- catch-up DIR`: two holders of 49 slots
on real files in one process, on a busy 32-core Xeon VM. Bytes are all messages both ways, without the
bodies. CPU is both ends together, fetching and syncing included.

| Missed | Of 1,000,000: round trips to learn | Bytes | CPU | Of 10,000,000: round trips | Bytes | CPU |
|---|---|---|---|---|---|---|
| 0 | 1 | 1.3 kB | 0.9 ms | 1 | 1.3 kB | 2.6 ms |
| 1 | 4 | 2.8 kB | 2.9 ms | 5 | 3.0 kB | 5.9 ms |
| 10 | 4 | 15 kB | 3.9 ms | 5 | 18 kB | 6.4 ms |
| 100 | 4 | 118 kB | 19 ms | 5 | 150 kB | 45 ms |
| 1,000 | 4 | 873 kB | 91 ms | 5 | 1.2 MB | 245 ms |
| 10,000 | 7 | 5.8 MB | 344 ms | 11 | 8.7 MB | 1.1 s |
| 100,000 | 51 | 32 MB | 1.7 s | 50 | 57 MB | 4.6 s (a second run; the first was stopped, at a load average of 3,600) |

Ten times the data costs about a third more bytes, and each missed chunk about a kilobyte. With a tenth
missing, the cost has reached that of listing every name, as it should. The 50 round trips there come from
the bounds on a message and on messages in flight; at 100 ms they are 5 s.

## Fetching

Sizes are not known in advance, so the fetcher's window follows a moving average, and the serving holder, which
does know, enforces the same limit: 64 MiB/s, or 16 MiB/s within a second of any request. Bodies are hashed on
arrival, and a source that sent a rotten one is told, so that it mends its own.

A wanted name may have no body anywhere, as after a torn write that was never acknowledged. It is dropped when
every member that is up says so in one epoch, and all who are to stay holders are up. The rule first planned was
"all members are up", which would block the replacement of a dead holder for ever. Silence, a busy answer or a
rotten body never counts as "no body". That rule lost an acknowledged chunk in a sweep, so a holder that may itself
have lost the body now also waits for those that are down: see [simulator-bugs.md](../../reviews/simulator-bugs.md).

## What the simulator showed

The check for three copies at first excused any disk that had rotted. It now demands that small ones are
mended too. Under that check, 6,000 sweep seeds and 600 runs with heavy disk faults (up to every block of one disk
rotten, with failing syncs, full disks and power cuts) lost no chunk. Repair did stall in two ways, both above this layer:

- Moves of slots that rightly waited for an operator kept the planner's window from healthy slots.
  Excusing moves that had once timed out passed those seeds, but the default limit is six hours. Now a slow
  move for which no holder at all is ready counts against no limit.
- A peer that had once missed an answer from the proposer passed over it until the next view. When only
  "ready to move" was left to say, no next view came.
