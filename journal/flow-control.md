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
| Windows, before the site cache | 834 ms | 262 ms, from [sending one copy](one-copy-or-three.md) |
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
- Windows belong to a process. Six sites that preload through one site's line of 20 Mbit/s still build a queue of over 10 s there, and a write fails in four seeds of five.
  Small writes wait for a window only once it has shrunk, and the trunks hold seconds of them by then.
- Live, on a line of 20 Mbit/s with no delay, a Cubic download keeps 98% of its speed if it begins after a repair, which then crawls at 0.3 Mbit/s. If it began before, it keeps
  only 47 to 60%, probably because repair takes its queue for distance. Over 40 ms it keeps 43 to 48% beside a `get`.
- A read keeps its place once any one of its holders' queues has stood still for a second, though the others move. So on a line of 1 Mbit/s, 1,000 reads at once all wait, and none is refused.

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
