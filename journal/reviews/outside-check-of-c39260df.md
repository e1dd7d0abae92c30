# The outside check of `c39260df`

No run showed a loss or a wrong answer. Two bugs of time are new to the [known issues](../../docs/known-issues.md). The numbers are those of [the list](../../checks/promises.md).
All runs used release builds on eight cores.

| Run | Commit | Seed | Held | The cores |
|---|---|---|---|---|
| `everything --couriers`, part 0 of 2 | `c39260df` | 4301 | 8 of 11 | Saturated |
| The same, parts 1 and 3 of 4 | `c39260df` | 4301 | 10 of 10 | 55 to 97% busy |
| The second checker with couriers and no upgrade: 925,000 operations | `c39260df` | 4301 | 29 of 31 | 50 to 92% busy, and a CI run at low priority took the rest |
| The 17 reproductions of the bugs of `ef8cb30d` | `c39260df` | Fixed | 17 of 17 | |
| The 90 of earlier bugs | `c39260df` | Fixed | 84 unchanged, two of them in vain. [Ported](#reproductions-that-needed-a-port), 89 pass, and one found a bug | Beside the second checker |
| The seven new episodes | `c39260df` | 4301 | 7 of 7 | |
| The same | `ef8cb30d` | 4301 | 0 of 7, each by the bug that it aims at | |
| `everything --couriers`, parts 0 and 2 of 4: the saturated half again | `bd5e265f` | 4301 | 10 of 11 | 72 to 97% busy |
| The seven, `copy-of-one`, and upgrades from `ef8cb30d` and `19a02d8` | `bd5e265f` | 4302 | 11 of 11 | |
| 23 other aimed episodes: `losses`, `forks`, and six more | `bd5e265f` | 4302 | 23 of 23 | Under 90% busy |
| 30 more: all the rest but `fullness` and `clocks` | `bd5e265f` | 4302 | 29 of 30, and the last once it was mended | |

**A wrong guess.** Half of `everything` does not fit eight cores, though the whole is said to fit 16. A quarter at a time does, with nothing beside it.

## Each failure

| Where | What | Cause |
|---|---|---|
| Fabric 430104, `recovery` | 15,336 slots still moved 60 s after `full-disks` | Starvation. The disks stayed full for 16 s, peers went out, and 49,600 slots began to move, which they did steadily. With the fault forced to 17 s and more CPU, as many moved in 18 s, and in 13 s at `ef8cb30d` (one run each, only the first with couriers) |
| 430110, `one-view` | The peers first agreed after 31.2 s | Starvation of the checker. Each survey took 2 to 7 s, and views came every 2 s. No survey saw peers more than one view apart |
| 430114, `answers` | Three paused gateways did not answer in 30 s | Starvation of the checker, which kept them paused for 40 s where it meant at most 15 |
| 430104 again, `delays` | `put` behind 600 kbit/s said that no peer answered | **A bug.** A client gives its first view 10 s, even while it arrives. After those moves the journal of views had 1 MB, which takes 13 s on that line; the view itself was not measured. A test with a slow relay shows the limit. Both this build and `ef8cb30d` also fail a `get` on that line while the slots move |
| The same, `deadline` | A small read behind a cut got 503 after 12.6 s | Undecided. A file of 4.6 MB came through that gateway meanwhile, and P41 does not count time in a queue that moves. The record does not show the queue, and the check stays as strict |
| `lent-chunk` | A file's takedown got 400 | The episode gave no mode. It now gives `erase-parts`, which is what a takedown did before |
| `refilled-long-ago` | Health said `degraded` for over 20 s after a blackout | One third copy waited 15 s for its audit, which is a known issue. It failed so at `ef8cb30d` |
| `full-fabric` | One list of 160 refused appends until a pin was dropped | It fits [the reserve's limit](../bugs/full-disks/roles-refused-in-a-full-fabric.md), as at `ef8cb30d`: only appends were refused, and each named a full disk. The reserve is not in the record |
| `file-takedown-misses-parts.py`, ported | One holder had the bytes 5 s after a takedown | **A bug,** in code that `ef8cb30d` has too. If a batch is being written to the condemned segment, its review is put off by 10 s, and again each time. One of 275 further takedowns took 10.0 s, and the rest at most 0.4 s. With syncs of 300 ms one took 10.6 s. That batch should be the segment's last |

## Reproductions that needed a port

| Script | Why | In the project |
|---|---|---|
| `future_stamps.py`, `pin_orders.py` | They speak the old wire, so their link is refused. With rules 4 and wire 3 in their bytes they pass | `no_stamp_locks_others_out`; `orders_behind_a_cut_are_few_and_end_with_their_callers` |
| `half_frames.py`, `query_burst.py` | The same, but they pass with no link, and so show nothing. They pass with those bytes too | `unfinished_frames_have_a_budget`; [the tests of large answers](../bugs/clients/small-requests-took-unbounded-memory.md) |
| `file-takedown-misses-parts.py`, `large-takedown-never-ends.py` | They need `?mode=erase-parts`. The first then failed once, as above | The episodes `file-takedowns` and `halted-takedown`. The first allows 60 s for erasing, where the script allows 5 |
| `takedown-misses-old-failed-write.py`, `mixed_builds_never_healthy.py` | They pass with `issue --alone`, and with all three peers upgraded | [Ending mixed operation](../decisions/views/ending-mixed-operation.md) |

`restore-skips-effects.py` passed, but [fails in about one run of six](../decisions/roles/effects-are-named-by-origin.md), by a documented wait.

## Verdicts

*Held* means that these runs tried to break it and did not. *Known* means that a known issue breaks it, by reading, and that it held in these runs.

| Promises | Verdict | Behind it |
|---|---|---|
| P1, P4, P6 to P8, P10, P12 to P17, P19 to P23, P27, P29, P30, P33, P34, P36, P38 | Held | The load and checks of every run. Not 24 real hours for P13, nor frozen clocks for P6 |
| P2, P3, P11, P28, P82, P94 | Known: two cases of an interrupted handover | `cancelled-move`, `restarted-joiners`, `woken-holders`, `losses`, random faults. No live process can stop its boot clock, so `woken-holders` acknowledges before the pause, and only the wire tests do so after it |
| P96 | Known: no disk has the name, or every holder has a bad sector | `every-copy-is-bad`, with a power cut, both commands and each way out |
| P95 | Held | `unsynced-folders`, moved and restored |
| P97 | Held | `shared-part` |
| P60 | Known: small sites that fill together | `large-machine`, `shares`. Not sites without room, nor `exposure` |
| P5 | Held, but for the starved survey | Every calm, with 3 to 25 peers |
| P39 | Broken once on saturated cores; known | Every other episode |
| P41 | Undecided in one read; known | `deadline` in every other request |
| P37 | Held, but it can be late without bound | `undead`, `dead-bytes`, `shared-part` |
| P45, P53 | Held. A third copy was late once | `third-copy`, `full-survivor`, the searches of the disks |
| P57 | Undecided in one run; known | `everything`'s `full-fabric` held |
| P26, P31, P40, P42 to P44, P47, P49 to P52, P54 to P56, P61, P65, P66, P68, P83, P84 | Held | `everything`, the second checker's scenes, and `forks` |
| P32, P35, P46, P48, P58, P59, P70, P71 | Known | `rot`, `dead-bytes`, `leave`, `holes`, `full-disk`, `memory`, `wipe`, `snapshot` |
| P67 | Held | Folders of `ef8cb30d` after a stop and a crash, and of `19a02d8`. Those of `020da4d` only in one reproduction |
| P69, P80, P88, P90 | Held lightly | One episode or two each: `nested-fields`, `new-build`, `options`, `restores` |
| P18, P24, P25, P62 to P64, P73, P75, P77, P78, P87 | Held | The episodes of `interface`, `turns`, `sites` and `operation` |
| P74, P79, P81, P86 | Known | `site-restart`, `cycles`, `large-turns`, `listings`, `lines`. Not full roles or outboxes |
| P9, P76, P85, P91 to P93 | Held in part | `tools`, `site-restart`. Not `sweep`, the planted bugs, the timeline, or the removal after 7 days |
| P72, P89, P98 | Not checked | They have no episode. `checks/users` and `examples/upgrade` test them |

Nothing that landed after `bd5e265f` was checked.

## Repeating it

```sh
cargo build --release -p selvedge -p couriers                       # 2 minutes
for part in 0 1 2 3; do                                             # 4 minutes each
  sudo python3 -m checks.outside.everything target/release/couriers 4301 --couriers --part $part 4
done
sudo python3 -m checks.outside.aimed target/release/couriers 4302 --couriers --only cancelled-move \
  restarted-joiners woken-holders large-machine every-copy-is-bad unsynced-folders shared-part   # 2 minutes
```
