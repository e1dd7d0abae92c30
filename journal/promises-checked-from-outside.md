# Each promise, checked from outside

The numbers are those of [the list](../checks/promises.md). All runs were live, on four cores, with optimised dev builds.

## Aimed episodes

Random faults on live peers showed no loss and no fork at 020da4d, though the simulator had several. So each of these episodes builds one schedule, under the usual load.
All 34 pass at a2ae407, in one run each.

| At 020da4d | Episodes |
|---|---|
| Acknowledged chunks got 404 | `lone-holder`, `old-order`, `named-while-failing`, `failing-survivor`, `unreadable-start`, `missing-file`; and `order-behind-a-cut`, which lost calls too |
| A view was decided twice, or a pin vanished | `forgetful-voters`, `named-voter`, `empty-folders`, `first-release` |
| Another wrong answer | `file-takedowns`, `dropped-pin`, `passed-call`, `uncommitted-suspension`; and at 17570e8, since they need the clerk role, `large-reply` and `read-by-a-role` |
| A stall | `repair-in-a-roll`, `repair-amid-pins`, `many-takedowns`, `stop-beside-dead`; and `snapshot`, before it had the `restore` step |
| **Passed, though aimed at a bug that it has** | `absent-survivor`, `slow-joiners`, `halted-takedown`. The first two races were not hit live in four and five schedules |
| Passed | `requests`, `commands`, `wrong-folder`, `strangers`, `shares`; and at 17570e8, `exact-values` and `role-pins` |
| Can't run | `restores`; and `upgrade`, which needs two builds |

`upgrade` found a new bug at 651e54e. The view that took the last old peer down for its restart also raised the rules, so that peer exited with 1 on SIGTERM, and rollback had ended.
The rules now rise only once every member that is not out has run the new build.

## Other runs

| Run | Commit | Result |
|---|---|---|
| 7 of the 21 fabrics of `everything`, seed 5202 | 0a03e0e | 3 held, and 4 broke |
| Those 4 again, with the same seeds and spare CPU | a2ae407 | Held |
| 12 more episodes in 4 fabrics, with `turmoil` and `old-turmoil` | a2ae407 | Held |
| 14 of a second checker's 32 scenes, seed 5303, most shortened to 45 s | a2ae407 | Held |

Those seven fabrics starved the four cores: each noted 20 to 48 stalls of the machine. The four broke only checks of time: one upload was unanswered after 30 s, views differed for over 30 s in two fabrics, and a move took over 60 s.
Two more runs broke `recovery` beside such a load: `replace` at 651e54e, whose slots were still moving, and the second checker's `gone-and-restart`
at 0a03e0e, which held later with spare CPU. The fabric that drains took as long at a2ae407 as at 020da4d beside it: 42 s for `drain` on both.

The second checker is written apart from `checks/outside`, and is not in this repository. Its restore was given the `restore` step.

## Verdicts at a2ae407

*Held* means that no run showed it broken, and that the runs named here tried to.

| Promises | Verdict | Behind it |
|---|---|---|
| P1, P8, P10 to P20, P22, P27 to P30, P33, P38 | Held | The load and checks of every run; `large-reply`, `passed-call`, `role-pins`. Not the 24 hours of P13, or a wrong clock against them |
| P2, P3, P82 | Held | The episodes of `losses`, `many-takedowns`, and random faults |
| P4, P83 | Held | The episodes of `forks`, and every peer's digest in every run |
| P5 | Held | Every calm in the runs that were not starved, of 3 to 25 peers |
| P6, P7, P55 | Held | `order-behind-a-cut`, `refusals`, `unopened`, `minority-reads`, and random cuts |
| P9, P76 | Held, lightly | `--check-determinism` on three drawn seeds |
| P21 | Held | `uncommitted-suspension`, and the second checker's `refusals` |
| P24, P25, P31, P60, P62, P63, P73 | Held | The episodes of `interface` |
| P26 | Held | `runaway` |
| P32, P68, P70 | Held | `missing-file`, `unreadable-start`, `wrong-folder`, and random wipes and rot. Not a folder of an unknown format |
| P34 to P37 | Held | `dropped-pin`, `file-takedowns`, `halted-takedown`, `read-by-a-role`, `many-takedowns`, `undead` |
| P39 to P42, P47 | Held | Every run; `stop-beside-dead`, `gone-and-restart`, `cut-files`, `upgrade` |
| P43, P44 | Held | `dead-machine`, `site-loss`, `hiccups` |
| P45, P46, P58, P84 | Held | `repair-in-a-roll`, `repair-amid-pins`, `drain`, `full-disk`, `slow-joiners` |
| P48 | Held | `holes`; and `partial` and `bridge` at 0a03e0e |
| P53, P54 | Held | The second checker's searches of the disks; `commands`. Not the web page |
| P56, P57 | Held | The second checker's `full-fabric` |
| P61, P64 | Held | `tokens`, `requests`, `strangers`. Not the need for HTTPS |
| P66 | Held at 0a03e0e | `rotation` |
| P67, P69 | Held | `first-release`, `upgrade`, and random faults after an upgrade from 19a02d8. Not a role's newer fields |
| P71, P90 | Held | `snapshot`, `restores`, `restored` |
| P72 | Held | The Python client's own tests in `checks/users` |
| P23, P49 to P52, P59, P65 | Held | `ownerless`, `nat`, `new-address`, `twin`, `stalled-readers`, `memory`, `ghost`. Not overload |
| P74, P75, P77 to P81, P85 to P89, P91 to P93 | Not checked | No outside episode aims at them |
