# Checking dozes and rebuffs

Both rules were read by someone who did not write them, and then tried with probes that were not kept. Neither broke.

**Dozes.** After each step that left the data plane dozing, a probe compared its majority with the membership's, pumped it and flushed it.
Of the sweep's seeds 0 to 399, 385 ran and passed. Three batches of five were cut off after 15 s.

| What the probe saw | Runs |
|---|---|
| It dozed without a majority | 384 |
| Its majority was stale, or it had a notice, an audit or an operation waiting | 0 |
| The extra flush began disk work for roles, for the cache, for chunks | 379, 63, 37 |
| The extra flush sent something | 144 |
| A deadline was earlier than the one that the doze had kept | 36 |

So a doze does put off work that sets no timer, as it is meant to, until the first step after 100 ms at most. That work was not traced piece by piece.

The last row was first blamed on the probe's own flushes, wrongly: a probe that only compared deadlines saw it in 20 runs of 204. The new deadline was always "at once", mostly just after a checker's visit.
`Peer::lookup` takes a shared borrow, and a name that is not in memory is noted in a cell, for the index to load at its next tick. Only onlookers call it from outside a step: the simulator's checkers, and the gateway's
placement route, which asks again until it has an answer. So that load can begin 100 ms later than it would without dozes. No request waits for it, since a request wakes the data plane first.

**Rebuffs.** Members also sent two rebuffs after one in eight of the datagrams that they had *taken*, and kept the visit. `ended-visit-returns.toml` ran 20 seeds with 0.5% loss
and 20 with 3%. That happened 884 times, beside 841 ordinary rebuffs, and no checker saw a violation.
