# Years of churn, with the real planner

A formula put the yearly chance of losing a chunk at 0.5%, for 1,000 hosts of 240 GB in 60 sites on uplinks of 100 Mbit/s. The goals are 0.01%, and three copies within 30 minutes of a host's loss.
`cargo run --release -p selvedge-view --example churn` checks that with the real views and planner. Only the copying is modelled: repair gets half of each line, shared equally. No peer's repair code runs.

It loses 2% of hosts a month. Each host also has 12 outages a year, of which half last 2 minutes and the rest 2 hours on average. That split is a guess, as is the formula's one unreadable slot in 10,000.
A loss is too rare to count, so the run measures how long chunks are on two disks, and multiplies by the rates.

| Run | Hosts replaced: half, 90%, all | By a third loss | Unreadable | Yearly chance |
|---|---|---|---|---|
| No outages, two years | 25, 27 and 50 min | 0.001% | 0.009% | 0.010% |
| With outages, three seeds of 12 days | 26 to 28, 29 to 36 and 43 to 51 min | 0.025 to 0.034% | 0.010 to 0.011% | 0.035 to 0.044% |
| The same if peers had stand-ins, four seeds | The same | 0.002 to 0.003% | 0.010 to 0.011% | 0.013 to 0.014% |
| No outages, a tenth of sites lost yearly, one year | 27, 258 and 270 min | 0.015% | 0.085% | 0.10% |

**Neither goal is met.** Most hosts are replaced within 30 minutes, but not those whose repair meets another.

## What it says is needed

- The formula's 21 minutes for a host and 4.6 hours for a site are about right: 25 minutes and 4.4 hours here.
- Chunks that are written while a holder is away are the largest risk. On average 53 to 59 slots have one, and stand-ins would cut that to 5 or 6.
- Stand-ins alone don't reach the goal. What is left is a second loss beside an unreadable third copy, which follows the time to replace a host. So the grace time or the copying must be shorter too.
- Outages make the fabric copy over 30 times what its lost hosts held, and it can't tell the two apart.
- With sites lost, three copies can't reach 0.01% on these lines.

Slots came to one disk 23 times in the runs without stand-ins, where the rates gave 14. They come in clusters, so that is too few to confirm the rates or refute them. No run lost a chunk.

## The order of repair

The planner now begins with the slots that have the fewest readable copies. That matters only when a bad disk and a dead peer share slots, which this model does not draw, so its gain is not measured.

## Stand-ins

They were built, and have not been merged. After 30 s, the two holders that can write name new chunks to a peer with room. It fetches them, and keeps them as leftovers until three members have them.
A sweep of 1,500 seeds found that a stand-in which made no offers never freed the chunks of a dropped pin. With that mended, 1,800 seeds had one failure, which the build without stand-ins had too.
