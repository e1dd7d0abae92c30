# A rotation vouched for a leaked key

[An independent test of rollouts and rotations](../../reviews/rollouts-and-rotations-were-tried.md) found these on `dbf70fab`.

| It showed as | Cause | Now |
|---|---|---|
| Hosts began to run a leaked key's program after the rotation had ended | `--finish` signed whatever the old key had signed | `rollout start` notes each statement's digest in `shipped.txt`, beside the key. `--finish` signs only those, names any other, and refuses. `--sign DIGEST` consents, and `--shut-out` goes on without signing |
| `restore` and `vacate` refused the host `chunks-1` | Its credentials began like a peer's file | The whole number must match, up to the ending |
| The model of plans missed a restart out of turn | It counted only restarts in a host's turn, to excuse those after a failure | It counts all but that of a host which has just gone back from its own failure |

**Cost.** A build that an earlier release or another copy of the folder has shipped needs `--sign` once.

**Left.** A host that already runs a leaked key's program has to be cleaned by hand. `rollout status` does not say who shipped a build. No test here gives `--sign` a true digest.

**Tests:** `a_finished_build_outlasts_damage_a_rotation_and_a_removal` in `crates/selvedge/tests/rollouts.rs`, and `a_copy_that_was_cut_before_its_label_is_not_passed_over` in `program/backups.rs`.
