# A dead proposer plans nothing

In a few seeds of `the-dead-hold-the-first-ranks.toml`, a peer was down for over 21 s and not out, with a grace time of 0.5 s. This is open.

## The trace

This is seed 27 at f7d0eace.

| Second | What happens |
|---|---|
| 1.5 | 44 of 140 lose power, the proposer among them. The rest begin to stop |
| 3.3 | A stand-in decides one last view, in which some of the dead are down. The checker's clock starts for those |
| 13 to 25 | Four stand-ins each decide a view, 3.6 to 4 s apart. Each view forgives the silent, so the search through the dead ranks begins again |
| 27 to 32 | Five views mark the other dead down. The proposer is among the last |
| 32.2 | A running peer is the proposer, and plans at once. 42 are out 64 ms later |

So the clocks and the planner are sound. But only the proposer that the view names has a planner, and a view prefers settled and old members. After such a restart those are the dead.

The delay is not rare. In the membership tests' world, eight seeds put the dead out 18 to 27 s after the last restart, and 4 to 8 s if their hosts refuse dials.
The checker sees it only when a view has marked one of the dead down long before the others, so any shift of the schedule may show or hide it. The checker is right, and was left as it is.

## Options, none built

- A stand-in could put overdue peers out. That would satisfy the checker and repair nothing, since moves need the planner too.
- A stand-in that has passed many dark ranks could name itself proposer in its view. That would end the repeated search as well, and seems the right mend.
  It needs a new edit, and a rule that keeps an unsettled proposer while the settled are silent, without two peers taking turns across a cut link.
