# A returned gateway's first requests

## The problem

[At full size](../../measurements/where-the-time-goes.md#the-third-table) the two seconds after the site's return had a p99 of 1.8 and 1.4 s, for a goal of 1.5 s. The site's gateways carry 1.5% of all requests, so the p99 of such a second is the time within which the fastest third of theirs are answered.
A client tries a gateway that has failed with one request at a time. When that is answered, ten seconds of old requests come in, mixed with the new ones. So the figure is the first answer's time plus a third of that backlog.

The records of 280 one-core machines gave this, on the ten that were robbed least:

| Second | What happened |
|---|---|
| 27.2 to 28.0 | The peers start. Each has read its folder after 0.2 s |
| 28.3 to 29.0 | They are admitted, by views that come every 0.2 to 0.3 s |
| 28.8 to 29.8 | A machine's first HTTP answer |
| The next second | 1, 2, 4, 13 and 29 answers in each quarter, while its native client was prompt |
| The one after | The backlog goes, at about 250 a second |

So for two seconds the machines waited, and did not work.

**The model.** The simulator's clients try any gateway every 250 ms, which hides the first answer's time. For these trials they got the live load's circuit breaker, and only their own host's gateways. That was not kept, since it would change the load of existing tests.
There are 520 peers in 60 sites, eight to a host of two cores, with 48 in the site that returns. Its peers start within 0.7 s, and the breakers let the first request through after 1 s, which is their worst phase. The p99 is worked out as if the site had 7.5% of the clients.

## What they waited for

1. **An echo from each site.** A new process sends no datagram to a site until a full-sized ping has come back from there. So its first request to each of 59 sites took the trunk, whose link waited for its turn to be dialled, one in 0.8 s. Half of the first requests left only when they were repeated, after 1.1 s.
   Now a peer of a starting site, whose dials take turns, sends the request with the ping, until two pings have gone unanswered. Where UDP is blocked, that loses 0.75 s of requests to each site, which would have waited longer for their links.
2. **Its own key.** A peer waited 0.3 s after its own admission, though it is among the last to learn of that. It now waits only for the other's.
3. **Its own hedges.** The backlog queues ahead of the kernel's stamps, so nothing told a gateway that answers would be late. It sent 5,500 requests for about 2,400 chunks, and 1.8 bodies came for each. For its site's first seconds it now expects 0.4 s of queueing, and pings as seldom as a late peer.
4. **A window that never closed.** For the same reason the cold window opened to 64, where four for each of a host's gateways fill it. The host's native client then waited too. An answer from a measured site that is 150 ms late now closes it by one. It starts at four, not two.

## What each gained

Single simulated runs on seed 1. The p99 is in ms, for each second from the return.

| With | p99 | Native requests over 0.5 s |
|---|---|---|
| Nothing | 1,950; 880; 980; 1,100 | 401 |
| 1 | 1,790; 1,140; 1,560; 1,310 | 1,636 |
| 1 and 3 | 1,440; 590; 580; 390 | 275 |
| 1, 3 and 4 | 1,430; 580; 410; 270 | 26 |
| **All** | 1,450; 570; 390; 250 | 22 |
| All, on `a974c4e8` | 1,500; 630; 470; 240 | 57 |
| Seed 2: nothing | 1,820; 810; 1,260; 1,300 | 663 |
| Seed 2: all | 1,320; 500; 330; 220 | 10 |
| Seed 2: all, on `a974c4e8` | 1,310; 550; 440; 230 | 35 |

So the first second is at the goal in the breakers' worst phase, and not well under it. The first change alone made things worse, since the waits had been holding the hedges back. The second shows no gain here, where most peers have been admitted for 0.3 s when their first request comes. On the machines, where admission took longer, the request was probably there first.

**What failed.**

| Tried | p99 | Why |
|---|---|---|
| Requests and answers take no turn to dial, and nothing else | 2,580; 1,330; 1,600 | Three times the frames on trunks, and their handshakes |
| That with 1, and a first window of 8 | 1,950; 1,610; 1,960 | The hedges again |
| All, and answers take no turn | 1,550; 750; 610; 330, and on seed 2 1,340; 610; 440; 250 | The median first answer came 0.35 s sooner, but the backlog went more slowly |
| 1, 3 and 4, and slots with roles are not compared first | 1,410; 570; 500; 220 | A seventh fewer packets, for no gain that shows. Roles would lack their third replica for longer |

## Only in a return

At first the first change held for any late peer of a large fabric. With the mends for [healed cuts](../../bugs/network/a-healed-cut-swamped-its-hosts.md), the test of `scenarios/stolen-time.toml` then failed 14 requests of one client, and a role had a gap of 6.7 s. No site returns there. Rules were switched off in turn, on its seed:

| Without | Failed |
|---|---|
| Nothing | 14 |
| **Requests that go before the first echo** | 0 |
| Lag that wears off at every look | 0 |
| The latest lag wearing off too | 8 |
| The shorter wait for a question for contact | 13 |
| The backlog's turns, and places given back while a view is awaited | 19 |
| The tight window's shorter hold, the third change above, or the fourth | 14, with the same trace |

The wear mends a bug, and the early requests were measured only in returns. So they now need the peer's own site to be starting.
How the two rules led to the gap was not traced, and it may be the schedule's luck: `selvedge sim` failed no request of that scenario on seeds 1 to 3 with both. The figures above, and those of the healed cut on machines, were taken before this limit.

## What stands in the way

- Of the 1.4 s that remain, the model's first second has 0.5 s before any request is let through, and the rest is the backlog at what a host can receive.
- A peer is admitted 0.7 to 1.3 s after its start. Serving one request before that would let the backlog in about 0.3 s sooner. It was not tried.
- **Readiness** was left at 20 s. On the one-core machines six of the site's were 0 to 29% idle from second 30 to 45, and the p99 of those seconds was 0.4 to 2.9 s, so a quicker pace would cost requests. Catching up must first get cheaper: comparisons, fetches and `NotReady` all take the trunk, and were a sixth of the site's frames.

## The founding

On the 280 machines, the first of 1,120 founders had the first view after 3.0 s, and the last after 5.8 s. The view that admits them came at 6.6 s, and half were ready at 8.3 s.
`found` met every founder, recorded the order, and then met them all again before it told any. It keeps 512 links, so the second round dialled most of them again. It now tells those whom its last round has found.
By the count of dials, that should spare a third of the first 3 s there, and nearly half of the first 5.7 s at full size. It was not measured. What remains is a round of 256 dials at a time, and a view that spreads by one greeting a second.
