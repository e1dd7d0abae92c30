# Runs passed with nothing measured

| How it showed | Cause | Fix |
|---|---|---|
| `run` said ok though a peer hung after SIGTERM | Only a restart noticed a process that had not ended. `sim` and `report` had the same gap. | One checker demands the end within 30 s. In `run`, a peer's word that it has stopped counts once its process is gone. |
| An expected p99 passed with no such request | An empty sample counted as 0 ms. So did `failed` with no request, `acknowledged_lost` with no write, and the figures of roles with none. | A figure that rests on nothing meets no limit. |
| A simulation passed an effect that its resource always refused | The outbox retries in silence, as it must | The run waits up to 400 s for the resource to take it, and then fails. |
| It also passed a message or a timer whose turn was always too large | Only parked calls and missing kinds counted as stuck | These count too. A timer whose own method returns an error does not, since a program may poll that way. |
| `sweep` exited 0 though every run skipped the workload's check | Only `assert_ok` looked | The command fails too, if the program has a workload. `assert_ok` also fails on no seeds. |

**Tests.** `crates/selvedge/tests/faulty_program.rs` and `verdicts.rs`, and `a_peer_that_is_told_to_stop_ends_in_time`.

**Cost.** A scenario or a program that passed in one of these ways now fails. The live test of a hang idles for 30 s.

**Left.** `report` doesn't demand that a leaver ends, since its handover has no time limit. The simulator does, and [so does `run`](verdicts-that-were-too-quick.md).
