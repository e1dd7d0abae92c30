# Owners run the version that two holders run

**Problem.** An owner was drawn among a role's holders whatever their builds. The first upgraded owner migrated the role, and any later owner with the old build refused it.
A model of a 72-hour rollout, with three holders that are each down 1 to 5% of the time, gave these figures.

| Owner | Role-time spent waiting | Roles stuck after a rollback halfway |
|---|---|---|
| Any holder | 4.7 to 12% | 58 to 70% |
| The newest build | 0.2 to 1.1% | 87% |
| The version that two holders run | 0 | 50% |

**Rule.** An admission lists the peer's versions in the same view. The owner has the lowest version that is at least the second highest among the holders, those that are down included. Every quorum then has a holder that can run the role.
The version counts before a holder's disk or drain, since a slow owner is better than one that refuses. With three versions at once the middle one owns, and the newest only while the middle one can't serve.

**What the model left out.** That rule alone picks an old owner for a migrated role in three cases: a new holder's place moves to an old peer, one of two new holders is rolled back, or the middle one of three versions returns.
One holder could then run the role, but it waited for the rollout to reach a second.

| Option | Verdict |
|---|---|
| The view keeps each slot's highest version | Every slot would carry every kind, and every admission would rewrite the peer's slots |
| The owner yields the slot, as when it is cut off | A yield ends by itself, and moves every kind |
| The planner moves no slot to an old peer | Repair must not wait for a rollout, and it mends neither of the other cases |
| The owner tells the view the slot, kind and version that it has found | Chosen. It costs nothing until it happens, and one view then. Callers wait for that view within their deadline |

The note lies with the process that made it, so it ends at that peer's next start, and is made again if it still holds. Roles of the same slot and kind migrate along with the one that was found.

**Tests.** `versions.rs` in the view's tests tries all 27 mixes with each holder down. `versions.rs` in the peer's `wire` rolls three builds through, moves a slot to an old peer, and rolls back. `migrated.rs` of `examples/upgrade` rolls nine peers under load.
