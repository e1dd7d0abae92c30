# Returning volumes and remembered take-overs (2179e8f0, 03b6047c)

An independent test on real processes.

## Finds

| Find | State |
|---|---|
| A peer with a wrong clock that had joined a rehearsal [stopped the real fabric](../bugs/views/a-take-over-missed-machines.md#a-wrong-clock-let-a-rehearsal-stop-the-real-fabric) | Fixed |
| A start that waits for a fellow [can cost a fabric of five its majority](../bugs/orders/an-order-gave-up-late-volumes.md#a-fellow-that-is-off) | Known issue |
| A copy of roles that finds no room leaves its part, and the disk is full until room is made. Only the peer's log says why it stays down | Left. It joins once there is room |
| No command reads `kept-*`. The manual now names `strings`, which shows names and JSON values | Known issue |

## What held

- **Returns after an order,** seven runs of 200 chunks: in turn, together, after another power cut, after an orderly stop, after a drain, after three more peers had joined, and on the last release's folders. Every chunk came back, but those that were taken down meanwhile, which gave 410 and were in no file.
- **Roles.** 80 that were deleted meanwhile stayed deleted, and those that had not run got their calls back. Answers were the same through failovers.
- **`kept-*`** has the values of roles that were deleted later, as plain text, with the permissions of the journal. It has no chunk that was only stored. Its room comes back under `--size` once it is moved.
- **The wait.** A replaced disk served after 0.2 s alone, beside a holder that was stopped in order or declared lost, and after all of three had stopped. Beside a crashed holder it served as that came back, or after 60.1 s.
- Three power cuts on full disks, and volumes that were mounted before their orders, lost nothing.

## Changed tests and promises

| What | Verdict |
|---|---|
| `false_alarm` | It was a new excuse: beside `kept-*`, whatever its cause, any condition passed, even `unavailable` or a wrongly blocked role. Now the peer must have been declared lost, and the verdict must be right in all else. No sweep draws such a return on purpose |
| `Wipe`, in `originals_stay_out_and_whole…` | Weaker, by design. Its successor requires exact copies and the report, but the original's calls can no longer be read by starting it apart |
| The promise on clones | Weaker in the same way, and the manual says so. It covers any clone that is admitted as blank |
| `known_issue_two_late_volumes…` | As strict. Its old schedule of 10 s is now a test that passes, and 70 s shows what is left |
| `known_issue_a_late_volume_stays_out…`, and two in `replaced.rs` | Replaced by stricter tests that pass |
| `freezes.rs`, `true_folders_join…`, the membership tests' world | As strict |
| P70 and P37 | Each gains a limit. P37's row lacked it |

## The two proofs

**The first second after a take-over** holds: the old machines have the inputs of a power cut. It shows that no fix is free or complete. A wait of 2 s at each cold start would still close the gap for greeters that are near, so leaving that out is a choice.

**The frozen minority** holds. With every clock stopped and no message, the pair's inputs are those of a calm run, so only a further answer for each write could tell.
