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
