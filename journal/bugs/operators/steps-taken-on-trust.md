# Steps that can't be undone were taken on trust

A week's work by the manual and two independent tests of the operator's tools found these on `582652bd`.

| It showed as | Cause | Now |
|---|---|---|
| An early `rotate --finish` locked the operator out | It asked nobody | It reads the members' cards from a current view, and refuses while one lacks the new key. `status` names those |
| A rotation ended every named token's file | The file trusts the old key, and `--finish` dropped the bridge to the new one | Peers go on showing the last four bridges, and trust only the new key |
| `backup --resume` said that the peers go on, and one stayed halted | Silence passed for "not halted" | It fails, and names the silent |
| One full disk stopped every backup | Each peer that was up had to record it | One that can't counts as absent, if the rest are a majority and have every write |
| `restore` and `vacate` passed over a folder that was cut before `OWNER` | Only that file made a data folder | Any of a peer's files does |
| `issue`, run side by side, lost hosts' limits | No lock | `issue` and `rotate` lock the folder |
| A mistyped `--site` made a new site | Nothing held a founder to the plan | `init` signs each host's site into its credentials, as `issue --site` does |

`--shut-out` is the way on when a key has leaked and a host can't be reached. The first peer of a fabric that has grown takes its key with no restart, so its card is old, and it is excused.

**Cost.** `rotate --finish` needs the fabric. A founder moves to another site only with new credentials. A named token's file still trusts the old key, as it did until it failed. The bridges that `582652bd` has made allow one more rotation, not four.

**Left.** Founders from before this change, and hosts that were issued with no `--site`, may still name any site. `restore` does not name credentials that have no folder, since a peer that was down has none.

**Tests:** `crates/selvedge/tests/program/secrets.rs` and `backups.rs`.

## A rotation vouched for a leaked key

[An independent test of rollouts and rotations](../../reviews/rollouts-and-rotations-were-tried.md) found these on `dbf70fab`.

| It showed as | Cause | Now |
|---|---|---|
| Hosts began to run a leaked key's program after the rotation had ended | `--finish` signed whatever the old key had signed | `rollout start` notes each statement's digest in `shipped.txt`, beside the key. `--finish` signs only those, names any other, and refuses. `--sign DIGEST` consents, and `--shut-out` goes on without signing |
| `restore` and `vacate` refused the host `chunks-1` | Its credentials began like a peer's file | The whole number must match, up to the ending |
| The model of plans missed a restart out of turn | It counted only restarts in a host's turn, to excuse those after a failure | It counts all but that of a host which has just gone back from its own failure |

**Cost.** A build that an earlier release or another copy of the folder has shipped needs `--sign` once.

**Left.** A host that already runs a leaked key's program has to be cleaned by hand. `rollout status` does not say who shipped a build. No test here gives `--sign` a true digest.

**Tests:** `a_finished_build_outlasts_damage_a_rotation_and_a_removal` in `crates/selvedge/tests/rollouts.rs`, and `a_copy_that_was_cut_before_its_label_is_not_passed_over` in `program/backups.rs`.
