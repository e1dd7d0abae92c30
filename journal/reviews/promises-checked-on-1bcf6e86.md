# The promises, checked on `1bcf6e86`

An independent test repeated the check of 138 promises that was last made on `3d6cbb52`. All 53 runs were made, once each, and 50 passed.
Live peers were killed, paused, cut off, wiped, rolled back, filled, upgraded and restored, and lost power. Its records hold 287,455 operations.
It used the release build, and a development build with roles of its own. 28 of the runs are the project's own `checks/outside` and `checks/users`, and so not independent.

| Verdict | Promises |
|---|---|
| Held: the checks found nothing | 94 |
| Held, after the first false alarm below | 4 |
| Held as far as checked, which was only in part | 38 |
| Broken | 1 |
| Doubtful | 1 |

**What held.** No acknowledged chunk or call was lost, no call ran twice, and no read gave wrong bytes. Four runs with random faults also passed on a second seed.
Two failures of `3d6cbb52` are gone: one upgraded peer no longer stops a reset role, and nobody was marked down in 9 changes of address.

**What broke.**

- After an upgrade, reads of roles that have yet to migrate waited for their paused owner, 3.2 s for a pause of 3 s. P23 has another holder answer. This is a known issue.
- Doubtful: with 1,500 calls of one HTTP client in flight, a refusal took a median of 1.25 s, where P107 says 0.1 s. None timed out, and a modest client was served. P107 and a known issue except a flood that fills the gateway's processor, but that was not measured.

**Where the checker was wrong.**

- It saw two digests for one view number. The first was in a history that a restore then undid. The second came 0.3 s after a restore, from peers that were not ready. All four peers agreed each time, and the run's other checks passed.
- S3's `latest/` now redirects or refuses. The checker was changed beforehand to demand that, and judged 1,768 such answers.

Two trial runs on slightly earlier commits failed in ways that the manual allows. Neither recurred on `1bcf6e86`.

- On `68064edb`, health listed six lost chunks after a wipe and power cuts, and one after `declare-lost`. That one was [never acknowledged](../../docs/health.md#lost-chunks). The other five were not identified, and no check missed an acknowledged chunk.
- On `44d7697d`, the fourth restore within a minute [skipped too few views](../../docs/backup.md#what-restore-does), so a resource fenced the roles' effects. Whether `status` named them was not checked.

**What did not run.** Nothing ran at full size, on several machines or under systemd. Limits of hours or days were not waited out, and upgrades began only from the last release.
Failovers were judged by looser limits than are promised. The test has no check of its own for copied folders that wait at new addresses.
