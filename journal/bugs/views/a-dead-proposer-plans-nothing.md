# A dead proposer plans nothing

In a few seeds of `the-dead-hold-the-first-ranks.toml`, a peer was down for over 21 s and not out, with a grace time of 0.5 s.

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

## The mend

A stand-in names itself proposer in the view that it decides (`Edit::Preside`), and a proposer stays until it settles, restarts or becomes unfit, or the roster changes.
Two peers must not take turns across a cut link. So a stand-in does that only in the view that admits it, which happens once, or after passing three silent ranks, which are in different sites.

| Eight seeds, from the last restart | All 44 out, s |
|---|---|
| Before | 18 to 27 |
| Only after three silent ranks | 17 to 27 |
| And in the view that admits it | 14 to 21 |

The first guess, that the repeated searches cost the most, was wrong. One search did: the view that admits the rest puts all the dead before them, and the stand-in that decided it had passed only one rank.

A large fabric's first proof also gave each dead delegate 3 s more. That is now 4 ms for each member, up to the 3 s.

Now a peer that is down is out within a second. What is left is detection: 5 s of silence, and 5 s more for the few that have one living neighbour or none.
The test therefore times three quarters of the dead, and the simulator's checker still times each from when it is down.

A stand-in that only put overdue peers out would satisfy that checker and repair nothing, since moves need the planner too.

## The last quarter

A member's silence counts only from when somebody watches it. So after a mass start, a peer whose older neighbour has not answered in half a second also watches that one's neighbours, and so on. A conviction still takes two reporters and the whole silence.

All 44 are now out 9.9 to 12.0 s after the last restart, on the same eight seeds, and the first after 7.7 to 10.1 s. The test times all of them again.

The cost is pings at a bad moment. So only a peer with a majority and no lag does it, the half second grows with the slack, and nobody watches over 12. That limit changed none of the figures. Without it, a fabric that is nearly half dead would have everyone ping all the dead.
