# Crashes, stuck calls and dead faults passed

| How it showed | Cause | Fix |
|---|---|---|
| `report` said ok after one peer aborted and another was killed | Only a `Fatal` record counted, which neither can write | A start too many fails, and so does silence since a view that others adopted. |
| `run` would pass an abort during a handover (by reading) | It ignored the status of a peer that was told to end | Only codes 0 and 3 pass (`tests/faulty_program.rs`). |
| A message for a kind that the program forgot to register waited for ever, and the run was ok | It is retried in silence, as it must be in an upgrade | It counts as stuck work, like a parked call. |
| 895 calls were parked by a panic, and the run was ok | The engine catches the panic, and the simulator hid it | After a panic or a parked call the run idles past the longest retry, and fails if it recurs. |
| An effect for "databse" was answered with `null` | Any name was | It must be registered or simulated. |
| A mistyped `on_mark` was accepted | Nothing checked it | It is refused. The list of marks lacked those chosen by an `if`, and now has them. |

Five regressions had an aimed fault that never struck. Four are aimed at marks that they reach. `crash-as-a-peer-leaves` had three peers, so its leave was refused; it now has four.
The regression test demands that each aimed fault strikes within 64 seeds.

A heartbeat in the event files would show a death sooner, but older files have none. So a peer that dies in the last 3 s, or that no view marks down, is still missed.
The simulator's own `upgrade` parks a call on purpose, so parked calls are not judged there. Panics are.

**Tests.** `crates/selvedge/tests/verdicts.rs`, `a_peer_that_records_nothing_after_a_new_view_has_ended`, `a_start_too_many_is_a_crash`, `every_regression_passes`.
