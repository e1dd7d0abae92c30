# The goals for moving data

Each goal, on `6f3395fd` with [the last changes to repair's allowance](../decisions/placement/long-outages.md#the-floor-again), in an optimised development build. Later changes to other parts are not in these runs. Simulated seeds are 6321 to 6330, which no choice was tuned on.

| Goal | Scenario | Result | Verdict |
|---|---|---|---|
| No request fails while data moves | The three below | None failed, in 30 simulated runs | Met |
| | `moves-under-load`, live, 3 seeds | None failed | Met |
| | `long-outage`, one seed, before the changes | [326 of 2 million](../decisions/placement/long-outages.md#the-two-hours) failed | Missed, and not run again |
| The p99 stays within 200% of the calm one | `busy-lines-refill` | 76 to 188% | Met on ten seeds |
| | `busy-lines-drain` | 97 to 209% | Missed on one of ten |
| | `busy-lines-repair` | 105 to 249%. Before the changes, 145 to 348% | Missed on three of ten; before, on six |
| | `moves-under-load`, live | 195, 248 and 255% | Missed on two of three |
| Three copies within 30 minutes of a host's loss | `host-lost`, at a tenth | Times ten, 37 to 60 minutes; the median is 39 | Missed on all ten |
| Yearly loss under 0.01% | [The model](years-of-churn.md) | 0.035 to 0.044%, not run again | Missed |
| Owners within 3 s of a region's blackout | `region-blackout`, and ten more seeds | 1.2 to 1.7 s, and no request failed | Met on twenty |
| | The same, live, with 20 peers and 300 requests a second | 1.4 and 1.3 s, and no request failed | Met on two seeds |

The live runs had two cores of a saturated machine, on seeds from 6341.

## The p99

`slowdown_percent` compares the worst kind of request in the worst 30 s with the 30 s before the fault. That kind is chunk writes, of which there are 1,080 in such a stretch. A hundredth are 1 MiB, so their p99 jumps between two sizes, and refills that seem to halve it show how much is noise.
The first stretch of a repair also holds the site's loss. With no repair at all, the two worst seeds gave 166 and 157%, where they give 229 and 249. Reads, which are many, rise by a fifth to a half.

## A host's loss

The model gives repair half of each line, and a median of 27 minutes. The real fetcher is slower. We had guessed that too few peers share the work, or that it begins late. Neither holds: all 40 moves began 0.3 s after the grace time.

- **The busiest site decides.** Without packet loss, two seeds still took 209 s, of which 60 are the grace time. Slots fall on sites by chance, and moves that only rebalance add a quarter and share the lines.
- **One move can crawl.** With no load, seed 6312 took 488 s, and with load 191. In a smaller run the last move fetched 0.5 MB/s over two idle paths, of 57 and 93 ms. Its window stayed at about 32 KB, and a quarter of its probes took two or three round trips, as when a loss is mended by sending again.
  That is the size below which `CrossTraffic` ignores a standing queue, so it likely takes those probes for one. This was not confirmed or mended. It probably explains the two seeds of 60 minutes: seed 6321 takes 35 without loss.

A grace time of 5 minutes would leave the median at 34, so it was not changed. With fixed delays counted ten times, the scenario is somewhat harsh.

## Third copies sooner

Stand-ins were not built again. The model gives 0.013% with them, which still misses the goal, and it takes a host's replacement to be quicker than it is.

## Seen on the way

In `busy-lines-repair` on seed 6313, a role waited 5.4 s for an owner after the site's loss, with every setting of the allowance. The other thirteen seeds had 1.2 to 1.6 s. `busy-lines-return` had 4.8 s on seed 6321. Neither was traced.

Small chunks' refill, large chunks on full lines and the simulator's speed at 4,000 peers were not measured again. The profile of the two hours is flat: no function has 5%.
