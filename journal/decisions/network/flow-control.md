# Flow control for chunks

## The problem

With trunks, the main job still collapsed on lines of 100 Mbit/s that were three quarters full. A chunk that waited in a queue looked lost, so it was hedged and
asked for again, which lengthened the queue. The same made a 24 MiB `get` fail at 50 Mbit/s, and a rebalance over 10 Mbit/s send 868 MiB to keep 69.

## The choice

Whoever wants a chunk moved keeps the windows, and the chunk moves in parts (`core/net/flow`). A queue at each trunk's end would see a whole site's traffic, but
it can't choose another holder, show that a chunk is moving, or help a client at home. That option was not built. A hedge's loser needs no message to cancel it: it is asked for no more parts.

| Simulated, seed 1: storm p99 | `thin-lines.toml` | `ordinary-internet.toml` |
|---|---|---|
| Trunks alone | Collapse, live | 154 ms |
| Windows, before the site cache | 834 ms | 262 ms, from [sending one copy](../disks/one-copy-or-three.md) |
| With the cache, and one copy only for a full line | 470 ms | 153 ms |
| With room for mending losses | 412 ms | 132 ms |
| With windows that shrink on a timeout | 390 ms; role requests 259 ms over the run | |

No request failed in the runs with windows.

Live, a file of 20 s of the line went to three peers and back, over 100 ms with 0.5% loss. Each figure is one run of a development build on a busy machine,
from the command's start, and bytes include headers.

| Mbit/s | `put`: share of the line, bytes sent | `get` |
|---|---|---|
| 1 | 86%, 1.23 times; in another run 32%, 3.2 times | 77%, 1.22 times |
| 2 | 86%, 1.09 | 85%, 1.09 |
| 10 | 86%, 1.08 | 88%, 1.06 |
| 100 | 82%, 1.07 | 83%, 1.06 |

A repeated `put` sent 1% of the file or less. A rebalance of 143 MiB over three uplinks of 10 Mbit/s took 56 s where the lines need 42, sent 150 MiB, and had no verdict.

## What went wrong on the way

- **Repair took jitter for a queue,** and crawled: 7 of 400 sweep seeds failed. It now allows for delay that falls from one part to the next.
- **Parity cost 6% of a long transfer,** because parts never made a long backlog on the link. Dropping it made files slower at first, 60 to 70% of the line, since a loss
  made parts late and the window shrank. The window now allows two more round trips.
- **An overloaded peer looked like a thin line.** In `overload.toml` the p99 of served requests rose from 3.1 to 8.1 s. Its answers now move no window, which gives 4.2 s, with more served.
- **A cold window refused requests** while it was only growing.
- **A part that timed out made room for another,** so a line that delivered nothing was sent a window every half second. A timeout now shrinks the window.
- **Small chunks passed every window,** and a slow third holder's queue had no end.

## Bounding the queues

Windows moved an overload's queue to the caller, where too little limited it. Figures are simulated, with seed 1.

| Cause | Change | Before | After |
|---|---|---|---|
| A read that had visited a cache was never refused | A read is refused after 2 s in a moving queue of over 128, and later ones then at once | `overload.toml`: served p99 12.9 s | 3.4 s |
| First parts are small, so more reads began than ended | None begins behind a long queue of later parts | `overload-line.toml`: served p99 23 s | 8.5 s |
| A read that a disk had refused waited for the retry budget | It counts as refused by all its holders | `overload-disks.toml`: median refusal 10 s | 1.0 s, but the served p99 rose from 2.6 to 4.7 s |
| Time spent at a cache counted as a queue's age | Only time in the queue counts | `pause-busy.toml`: 9 failed | None |

A limit of 1 s refused 330 reads in `pause-busy.toml`'s cold start. Judging a new read by its holders' queues failed, since it needs only one short queue to get in.

An upload that stood still began again from nothing, and a late word from the spreading holder was ignored. Resending parts under the same request broke the rule that
no write arrives twice, so a new request takes over the old one's parts. Three live `put`s at 1 Mbit/s sent 1.25, 3.1 and 6.6 times the file before, and 1.22, 1.31 and 1.79 times after.

The writer also avoids a spreading holder at its own site while that site's line is the limit. Doing so whenever the line's window had shrunk cost `overload-links.toml` a fifth of its writes.

## Open

- Live, the thin profile misses its target. One run on a busy machine had a p99 under 1 s for every kind of request from second 5 until the lost site returned.
  For the next seven seconds 554 reads failed, probably that site's, with a backlog, a cold cache and repair on one line. The simulator does not show this.
  On a machine with about ten times more work than cores, both the thin and the ordinary profile collapsed, and many refusals blamed the line.
  With everything below, on a machine with four times more work than cores, 620 reads failed, nearly all in the 15 s after the site's return. Its cause is not known.
- About one live `put` in four at 2 Mbit/s sends 1.4 to 1.8 times the file, and gets 39 to 70% of the line. Before links dropped parts it was one in eight, of only eight runs.

## A window that never opened again

Once, in the outside check, a peer took over 60 s to hand over 14 MB. The machine was busy, but requests had a p99 of 236 ms, and the two peers that were fetching
received under 50 kB/s for half a minute at a time. That is one smallest part in each round trip.

The first guesses were loss and starvation. But a refill over the same network ran at 10 MB/s, and at 5 MB/s beside six spinning processes on two cores.
Traces of 30 drains amid faults showed the window falling to its floor after one late part, and opening again within 5 s.

The code had one way to stay there. A body that was asked for a second time gave no samples at all, lest a late answer to the first request make the path seem short.
That covered all its parts, and every body that its source had merely refused as busy. The oldest bodies go first, so these held the window wherever it was.
Now only the parts that were really asked for twice are left out. In a unit test a repeated 4 MiB took 129 round trips, and a fresh one 12; now they are within two. The failure itself did not recur, before or after, so this cause fits the record but is not proven by it.

## When a cut heals

A caller that has been cut off holds ten seconds of late reads. Each row is a simulated cut of one site for 13 s, with 160 peers on lines of 100 Mbit/s.

| Design | Failed, outside the cut |
|---|---|
| One queue, oldest first | 463 |
| Reads from before the first answer go last | 2 |
| The same, after queues got a limit of 2 s | 14. The late reads tripped the limit for the fresh |
| Late reads don't trip it | 7, 0 and 6 in three seeds. Some began after the heal, but before a link was back |
| The last second or two count as fresh | 0, 0 and 77. Those had waited long enough to trip it themselves |
| **And no fresh read is refused while the backlog drains** | 0 in six seeds |

Outages were at first recognised twice: by a read whose queue stood still, which then kept its place for good, and by the router. Now `flow/backlog.rs` alone says why transfers wait.
A line that brings no answer of any kind stands still, and refuses nothing. One holder's queue that stands still while others move is no excuse.

## Many writers through one line

In `thin-writers.toml` a write failed in four seeds of five. A count of the bytes in each trunk showed why. A write ends with two copies, so 55 writers and spreaders ran at the speed of
the fast sites, and left their third copies in the trunks to the thin one: 60 MB in 3 s, where the line carries 7.5. Every window was within its limit. Parts then took 25 s, and were sent again.

| Option | Result |
|---|---|
| Smaller windows, or one for each site | Not built. Any least window, times the number of writers, is too much for some line |
| The trunk's end refuses new uploads | Not built. The first second's burst is in the queue before any queue is known to stand |
| Judge a writer's own line by the median of five routes | No gain once links drop. Removed |
| A distant link drops parts that have waited 2 s | No write fails, but a preload that fills lines of 100 Mbit/s took 12.6 to 16 s, not 8 to 9. A dropped part holds its upload up for 5 s |
| **The same after 4 s,** just before the sender gives the part up | No write fails, and the preload takes 7.7 to 8.7 s |

Only chunks, calls and repair are dropped, since each is asked for again by itself. The last 320 KiB are kept, which is one first window on a very slow line.

## A line offered twice its speed

Simulated, seed 1. Useful bytes are the chunks served from second 13 to 30, over what the clients' lines carry.

| Design | `overload-line.toml`: useful, served p99 | The same with chunks of 8 KiB |
|---|---|---|
| 128 may wait | 92%, 8.6 s | 92%, 9.4 s, and 275 timed out |
| Past 128, only as many as began in the last second | 92%, 11.2 s. New reads took half the window from those that had begun | 90%, 9.5 s |
| Those that have begun go first, and a request counts while only earlier ones arrive | 95%, 5.0 s | 93%, 9.2 s, and 3,000 timed out |
| The line's window follows what it delivered, not what was under way | 95%, 4.7 s | 93%, 3.9 s. But a cold start in `pause-busy.toml` refused 1,127 reads |
| **That only in an overload, and otherwise at most twice as much** | 95%, 5.0 s | 93%, 3.9 s |

The median refusal is immediate. The p99 that is left is the overload's beginning: 128 reads of 64 KiB take 3.4 s at 20 Mbit/s, and a program that keeps to 128 is promised that none is refused.
The price was a slower cold start in `pause-busy.toml`, whose reads had a p99 of 1.6 to 2.1 s in the first seconds, where they had 1.5 to 1.6. We did not find out which change did that, and a later build had 0.2 s.
A cap on the small reads that pass the windows was tried too. Reads that waited chose their homes again, and 100 downloads of one file crossed the line 2.7 times.

## Repair beside a download

A Cubic download that began first kept 40% of a line of 20 Mbit/s. Most of its queue was in repair's baseline, and the allowance for the jitter of parts covered the rest.
What gives it away is that its queue swells for seconds and drops. Small probes now go with repair's requests, and a limit that follows them caps the window (`flow/cross_traffic.rs`).

Simulated seconds to refill 80 MiB over 20 Mbit/s, which the line carries in 34, beside the run's own reading back. Next to a download, longer is better.

| Design | Alone, 24 peers | With 30 ms of jitter | Beside a download |
|---|---|---|---|
| Parts alone | 51 | 51 | 70 |
| Halve the window when a queue stands, and keep a sixteenth if it stays (`3ac9a55`) | 65 | 113 | 1,510. Live, at 50 Mbit/s over 100 ms, it missed the download, which kept 15% |
| A limit that falls when the average of 4 probes is late | 53 | 220 | 838 |
| When 5 probes in a row are | 54 | 67 | 78 |
| **When the average of 16 is** | 52 | 75 | 387 |

Live, from 5 to 25 s after repair began, the download kept 94% of 20 Mbit/s with no delay, 80% over 40 ms, and 79% of 50 Mbit/s over 100 ms. The rebalance over 10 Mbit/s took 62 s, where it had taken 56.
Each is one run on a busy machine. Over 40 ms it kept 79% of 5 Mbit/s, but only 41% of 10, where repair took about 20 s to notice it.

## A file at 1 Gbit/s

We suspected socket buffers and parity. A count of the bytes showed that `put` sent the file twice: the line's window was so wide that three copies of each part seemed to fit.
A file's parts now always go as one copy, and 1.12 times the file is sent. Letting later parts pass a late one gained nothing, and was dropped.
On a busy machine a file of 8 s still gets only 33 to 38% up and 34 to 55% down, its start included. No thread of the product used over 35% of a core, and the relay's busiest used 78%.

## A megabyte at 600 kbit/s

That `get` took 54 s, and we looked at the windows. But with 1,024 slots it took 17 s. The line was full of views: a client asked for its first one again every second or so,
and each copy had about 450 kB. A client now asks a seed again only after 10 s or a failed link, and a peer says when a large view is on its way. The `get` takes about 24 s, of which that one view takes 6.

## One throttle

A peer's `shed_below`, its send interval and its circuit breaker were three records with three clocks, and hedges had a budget beside the retries'. They are now one `Throttle` and one `RetryBudget`.
`hot-owner`, `hot-crowd`, `hot-flood`, `overload`, `partial-cuts` and `cold-links` served the same within 1%, and no p99 rose by 1%.
The queue for overloaded peers and the queue for windows still have a limit each. With one, a burst of reads would get role calls refused.

## The rules in detail

- A caller lets 128 operations wait. Once more than that have waited for a line, the caller keeps only a second's worth of reads, until they come no faster than it carries them. An outage's backlog is never refused. Each caller has a retry budget, and a circuit breaker for each peer, so an outage's backlog returns no faster than it is served.
- A read uses the holder with the shortest round trip and queue. Any holder can supply the rest of a chunk.
- A writer of a file, or on a full line, sends one copy, to a holder that spreads it. Each holder still acknowledges for itself.
- An upload that loses its path goes on from its first missing part.
- A distant link drops parts that have waited 4 s in a long queue, and their senders slow down. A holder that is far behind gets its copies by repair.
- Repair yields to other traffic, down to 100 kB/s a peer, or less if the line's queue is long. It can take 20 s to notice a download that had filled the line already. It takes an equal share for an incomplete slot, whose roles wait for it. `--site-repair` caps it, in equal shares for the site's peers.

## A test of one draw

The test of repair beside a download and under jitter judged seed 1 alone, and failed when unrelated fixes shifted its schedule. Over 16 seeds, repair's share under jitter ran from 0.26 to 0.54 with a mean of 0.40 at `020da4d`,
and from 0.26 to 0.61 with a mean of 0.43 after those fixes. Beside a download, both means were 0.18. So nothing had changed, and a third of the seeds missed the limit of 0.35 on either build. The test now holds the mean of 32 seeds to the same limits.
