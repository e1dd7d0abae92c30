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

## Open

- Live, the thin profile misses its target. One run on a busy machine had a p99 under 1 s for every kind of request from second 5 until the lost site returned.
  For the next seven seconds 554 reads failed, probably that site's, with a backlog, a cold cache and repair on one line. The simulator does not show this.
  On a machine with about ten times more work than cores, both the thin and the ordinary profile collapsed, and many refusals blamed the line.
- An upload of 24 MiB at a gateway behind 10 Mbit/s takes 49 s where the line needs 20.
- Windows belong to a process. Six sites that preload through one site's line of 20 Mbit/s still build a queue of over 10 s there, and writes fail.
- In `overload-line.toml` the slowest reads that are served take 23 s.
- The router's bar, gap, trials, hedge ration and retry allowance are still separate mechanisms. Only the check for a clogged link was replaced.
