# Pauses and a cut, on a model of one-core hosts

These are single simulated runs of `scenarios/one-core-hosts.toml`, cut to 192 peers in twelve sites with no robbed host. Each host has the full rate, 150 requests a second. The build was just after `3f38ddf2`.

| | A fifth of the peers pause for 2 to 4 s, twice | A third of the sites are cut off for 11 s |
|---|---|---|
| Failed, the stranded apart | 0 | 3,024 of 146,298 |
| Running peers marked down | 0 | 0 |
| Changes of owner | 0 | 174 |
| Longest without an owner | 4.0 s, a pause | 4.9 s |
| The last request that failed was due | | Under 5 s after the cut's end |
| Every kind's p99 is under a second again | 1 s after the last pause can have ended | 8 s after the cut's end |

During the cut, the writes and role calls that fail are presumably those of slots with two holders behind it. Chunk reads stay under 0.5 s.

**The healing is the worse part.** Over 1% of chunk reads failed in each of four seconds after it. One peer's log shows 29 detours found, 36 dials over budget, and an answer that waited 3 s for its dial. It was not traced further, and nothing was run at full size.

## Again, as tests

`one-core-pauses.toml` and `one-core-cut.toml` have 144 peers in nine sites, at the same rate. Through the pauses nothing fails, and nobody is marked down.
On `8eb16274` the last failure came under 4 s after the cut had healed, and 21 of 76,811 chunk reads failed in all. The test asks that nothing fail which is asked after the healing.
A view lists the last peer 3.2 s after it. Meanwhile searches for detours pass up to 14,000 frames a second, a fifth of all, and find ways round links that are about to open. That is what to cut next.

## A late answer passed for a broken seal

That answer told a reader of a seal that was true when the question came. While it waited, the holder sealed a later generation, and the simulator's check, which sees frames as they leave, reported that it had taken a seal back.
A reader needs only a seal from some moment after it asked, and the network may delay any answer as long. So since `584be759` the check compares with what had been reported when the question arrived. A holder that forgets a seal still fails it at its next question.
