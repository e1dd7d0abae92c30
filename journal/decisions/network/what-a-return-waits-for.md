# What a returning site waits for

## The problem

In [the second run at full size](../../measurements/where-the-time-goes.md) the site's return had both remaining misses. The p99 was 3 to 5.8 s for five seconds, and 0.4 to 1 s for seven more.
The site's gateways carry 1.5% of all requests, so they alone set the p99 of those seconds. The records of that run gave this:

| Second | What happened |
|---|---|
| 27.3 to 28.3 | The peers start. Each has read its folder after 0.2 s |
| 27.9; 29.1 | Two views list them. Nine tenths of the fabric have a view 0.15 s after the first |
| To 32 | Nearly every request to a gateway takes over a second, though a peer gets no more frames than in calm |
| 34 to 41 | A peer gets three times its usual frames, and the machines are 5% idle. The site's native clients are slow too |

**The limit** is a process's start, one view and a round trip, about 1 s. The ten seconds of requests that have waited for the gateways then take about as long again.

`scenarios/one-core-return.toml` shows both waves. An earlier scenario of twelve sites had no second one, since its peers needed few links.

## What they waited for

1. **Their keys.** Nobody sent a datagram to or from a peer for 2 s after its admission, so that its key could spread. Yet its gateway opened at once. Everything took trunks, whose links were rationed to one in 0.8 s. Now the wait is 0.3 s.
2. **A window that took distance for lateness.** A cold gateway's window opened only on timely answers, and from a site that is not measured yet none is timely. Now only its own host's delay closes it.
3. **The next view.** Returning peers are many views behind, so they were the laggards for whom the proposer rested: 1 s if over 62 waited, and 3 s if fewer did. Above 1,024 members a restart now ends that rest, and its batch is a quarter as long.
4. **A turn to dial, for chunk writes.** A body takes the trunk until its gate is known. A read has other holders to turn to, but a write waited up to 5 s for its link. Writes now take no turn.
5. **Each other, in the second wave.** After 5 s the site ceased to count as late, for all remotes at once. Catching up and dials went to full speed, 1,000 ends were taken for silent, and frames were sent again. Now that ends for one remote after another, over 10 s from 2.5 s on. Meanwhile no peer of the site reports a strain, which would only move trunks among equally busy hosts.

## What each gained

These are single simulated runs on seed 1. The returning site has 17% of the clients, against 7.5% at full size, so its own slow requests weigh more. The figures are the p99 in ms, of each second from the return.

| With | Chunk reads | Chunk writes | Storm p99 |
|---|---|---|---|
| Nothing | 5,172; 3,784; 3,088; 3,012; 1,773; 1,054; 699; 779 | 6,170; 6,151; 5,573; 4,602; 3,247 | 2,185 |
| 1 to 3 | 2,340; 1,525; 581; 399; 192; 177; 184; 355 | 6,947; 6,263; 4,935; 4,346; 3,109 | 1,791 |
| Also 5, but from 5 s on | 2,340; 1,525; 581; 399; 192; 177; 182; 166 | 9,101; 6,114; 5,793; 6,087; 5,633 | 2,864 |
| Also 5, from 2 s on | 2,340; 1,525; 581; 399; 205; 192; 217; 176 | 6,347; 6,091; 4,925; 3,164; 3,106 | 1,458 |
| **All** | 2,321; 1,654; 671; 301; 183; 187; 181; 182 | 2,536; 611; 591; 207; 154 | **534** |
| All, and no body takes a turn | 2,382; 1,435; 669; 258; 172; 163; 162; 158 | 2,522; 438; 643; 171; 206 | 564 |

With twelve sites, the first alone took the reads from 3,667; 2,454; 1,678; 1,232 to 2,153; 909; 337; 178. The second, with a first window of four, made that 1,761; 1,075; 510; 179. The third was not run by itself.

On a later base, role reads had 2,674; 1,759; 1,029; 613; 342; 544; 184 ms. The sixth second's rise was not traced, and the test allows it.

**The price.** In `site-returns.toml` a handshake costs 8 ms, and the hosts are saturated. There the worst second went from 6.2 to 7.0 s, the slow seconds last one longer, and the views went from 8 to 20.

## What stands in the way

- A gateway can't tell a fresh request from one that has waited ten seconds at its client.
- A peer is ready once it has compared its slots with about 98 fellows, and asks 12 a second. All but the first exchange of each take the trunk, which is three frames in its site, and a link to each of 59 ends. That is about 6,700 packets a peer, or 11 s of all that its machine can spare.

## The founding

The same records show where its 12 s go. The first peer had the first view after 5.7 s and the last after 8.3 s, while one process met 4,000 founders, at up to 1,000 dials a second, and gave each the view.
The view that admits them all was decided at 9.8 s and had spread by 11.5 s, and the roles took the rest. So two thirds of the time is one machine's, and the others wait for it. Nothing was changed.

[A later entry](a-returned-gateways-first-requests.md) traces the first two seconds.
