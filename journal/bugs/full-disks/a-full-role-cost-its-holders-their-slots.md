# A full role cost its holders their slots

[The outside check of `e96d2df3`](../../reviews/outside-check-of-e96d2df3.md) left two possible regressions and two stalls untraced. One was a regression.

## Writes refused from 37% full

Seed 560124 of `--faults memory full-fabric` failed again, at 39%, and held on `ef8cb30d`. In its record, the two smallest of five peers held all 65,536 slots before the filling began.

In the episode before, one role had filled its budget on peers of 256 MiB. Under about 330 MiB, that left the index of chunks a budget of nothing.
So the role's three holders called themselves full, and the planner moved what it could to the other two. Slots come back only after a wait.

**A wrong guess:** that writes had outrun the moves, as in the known issue of small sites.

Roles now leave the index a sixteenth of what the two share, which is room for about 100,000 chunks at 256 MiB.
Seeds 560124 and 560120 then held, once each, with their first refusals at 88 and 89%. The `memory` episode took 37 views and failed no request, where it took 113 and failed 34. Those two runs used `couriers`, and the one before the mend the stock program.
The role stops at 62 values of 900 kB, where it stopped at 66. The refusal at 68% also followed `memory`, but was not reproduced.

An index that is past its sixteenth can still be left with no room, and that is a known issue. Having roles always leave it room to grow was not built: it already leaves such room to them, so one of the two must stop first.

## Roles blocked in a full fabric

This is no regression. The second checker's scene ran on both programs side by side, on four busy cores. These are the lists that were blocked, of 160, in its two rounds.

| Seed | `ef8cb30d` | `6a29663f` |
|---|---|---|
| 5602 | 48, 32 | 17, 13 |
| 5603 | 0, 0 | 0, 12 |
| 5604 | 103, 26 | 92, 0 |

That fits [the limit of the reserve](roles-refused-in-a-full-fabric.md), which was not logged here either. Nothing was changed.

## The two stalls

Both were the simulator's mistakes, and are now regression scenarios.

| Seed | What happened | Change |
|---|---|---|
| 7700332 | A dead peer was declared lost while views, which waited for dead disks, still had it up. The order failed and said so, as the manual has it. The checker counted it as done | The simulated operator repeats such an order. No check is weaker |
| 7701796 | A peer kept a body of a slot that it had left, since two of the holders were full. Health named it, and the checker knew no excuse for that | It is excused for each slot in which it has a body that most holders want, and they have reached their sizes |
