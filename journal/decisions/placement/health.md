# Health that counts durable copies

## The problem

At `19a02d8`, health was read from the view and from standings. A holder is trusted once it has chunk names, and role logs in memory.
So after a holder's disk was replaced, its `/readyz` was 200 with 24 MB of 457 on disk. With a dead or full disk, `status` called nothing degraded.
Nobody knew of a third copy that a write had not delivered until the audit, 10 to 20 s later. The same refill now has all 457 MB on disk at its first 200.

## Who knows that a third copy is missing

Only the last of these was built. The counts are arithmetic for the main job, which has 4,500 chunk writes a second.

| Option | More frames a second | Why not |
|---|---|---|
| The writer reports it | None while all is well | A one-shot `put` has exited by then |
| Audit 3 s after a write | About 5,000 | An audit fetches what differs, so a body that is still crossing a thin line would cross twice. It says nothing while it can't finish |
| Each holder asks the next | 27,000 | Twice the cost of telling |
| **Each holder tells the next, which asks only if that is late** | At most 13,500, of about 50 bytes | |

A lost receipt raises a question, and never hides a missing copy. Roles need no new frames, since the owner hears its replicas anyway.

## How one verdict reaches everybody

Again only the last was built.

| Option | Why not |
|---|---|
| `status` asks every peer | 4,000 handshakes for each command, and the metrics and the page would need logic of their own |
| Peers with trouble tell one collector | Silence would read as health, also just after the collector changes |
| Every peer reports to one collector | 4,000 links, where a peer keeps 512 |
| Put it in the view | Each change would cost a decision by all peers, and it would stop when views do |
| **A collector for each site, and a root** | About 120 frames a second between 60 sites |

## What it costs

`scenarios/lanternway.toml` in the simulator at `94a5722`, with seed 1, and the same with every look at health switched off:

| | Off | On |
|---|---|---|
| Failed requests | 0 | 0 |
| Calm p99 | 152.8 ms | 152.9 ms |
| Longest role gap | 740 ms | 788 ms |
| Between sites | 395.7 GB | 395.8 GB |
| Messages | 36.3 million | 38.1 million |

## What the simulator found

The check fails a peer that does not name a holder which has lacked a chunk, a record or a working disk for 10 s.
Its first 1,000 seeds had nine failures, and later ranges a few more.

- A holder sent a receipt for a chunk that its disk had refused.
- The holder that waited for a receipt restarted, and forgot. Its own catching up showed its fellow a difference, but the fellow waited for its next audit.
  A holder that has not compared a slot in this epoch now does so at once. A first fix, within 3 s, left one seed in 7,500 calling itself healthy.
- A disk that had been full stayed "full" on an idle peer, since no write came to show otherwise.
- The check itself asked too much in four ways. Nobody can know of a write that only peers that are down have. A process whose clock stopped can't know what time it lost, so its 10 s begin when it wakes.
  While a fellow holder comes and goes, naming it as refilling will do. And a peer goes on reporting a rotten body that nobody else ever had, until its slot's epoch ends.

Later sweeps still failed one seed in 2,500, and patching each had not ended that. Nearly all had one of two causes.

**A report's age was counted from its arrival, at each level anew.** A report stood for 7 s and the summary made from it for 8 s more,
and time spent in a cut link or a frozen collector was not counted at all. So a verdict could rest on news over 15 s old.

| Option | Why not |
|---|---|
| Shorter lives at each level | A pause of 3 s would call a whole site unreported, and time in a link is still not counted |
| Date reports by the wall clock | Volunteers' clocks are wrong by minutes |
| Each receiver estimates each sender's offset | A frozen sender looks stale for ever, and a delayed one can't be told from it |
| **One clock, which each message moves up to its sender's** | No new frames. A summary carries the date of its oldest report |

**Only one holder knows of a missed write, and its report goes when it does.** The fellow that missed it was named again only after two retried comparisons.
Receipts from every holder to every other would double the frames, and both witnesses can still go. Now a holder is `uncompared` from the view
that takes a fellow down until it has compared, and a report from an earlier view counts the same. That names sound peers for some seconds after each failure,
but only while the verdict is `degraded` anyway.

With looks four times as often, the check found the mirror of that: a summary leaves out peers that are down, and its reader's view still had them up.
A summary now says which view it needs.

We expected the usual seeds to catch the planted bugs. Counting names as copies was caught once in 1,000 seeds, and ignoring the disk never:
a copy that is missing for 10 s nearly always belongs to a peer that is down. One seed in 40 now refills over a thin line or kills an idle disk.

No seed was found in which a role's copy alone lags for that long. A cut between an owner and one replica did not do it, nor a partition of 4 s with a 2.5 MB role at 1 Mbit/s.
So the planted bug covers chunks and roles together, and is caught by chunks. A test that drops a replica's frames covers roles.
The check reads chunks from the simulated disks, but takes a role's place in its log from the replica's memory.

## The rules in detail

- A write is done at two copies, so the holders confirm the third among themselves. A role's owner follows its replicas' answers.
  A chunk's holders send receipts round a ring, and ask for one that is late.
- Once a second, each peer reports to the first peer of its site that is up, and that one reports for the site to the first of them all.
  The answers carry the result back. In a fabric of over 256 peers, one with no news reports every two seconds.
  Reports are dated by a clock that the peers keep in step, and a verdict that would rest on one over 7.5 s old says `unreported` or `unknown`.
  In every run, the simulator fails a peer that says nothing of a copy
  which has been missing for 10 s at two looks in a row, or that does not say `healthy` once all is mended.
- A holder that stores over 4,096 chunks a second follows a sample of them. The comparison within 20 s of each write finds the rest.
