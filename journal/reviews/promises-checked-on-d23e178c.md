# The promises, checked on `d23e178c`

An independent test repeated the check of 138 promises that was last made on `1bcf6e86`. All 53 runs were made once, with a fresh seed, and 50 passed.
Live peers were killed, paused, cut off, wiped, rolled back, filled, upgraded and restored, and lost power. Its records hold 347,163 operations.
It used the release build, and a development build with roles of its own. 28 runs are the project's own checks, and so not independent.

| Verdict | Promises |
|---|---|
| Held: the checks found nothing | 95 |
| Held, after the false alarm below | 3 |
| Held as far as checked, which was only in part | 38 |
| Broken | 2 |

**What held.** No acknowledged chunk or call was lost, no call ran twice, and no read gave wrong bytes.
S3's `latest/` now gives an error that names the number. The checker was changed beforehand to demand that, and judged 1,895 answers.

**What broke.** Both runs also failed on `1bcf6e86`.

- After an upgrade, reads of roles that have yet to migrate waited 3.2 s for their paused owner. P23 has another holder answer. This is a known issue.
- With 1,500 calls of one HTTP client in flight, a refusal took a median of 1.15 s, where P107 says 0.1 s. 18 of 49,089 calls timed out, and a modest client was served.
  [The known issue](../decisions/network/one-clients-flood.md#a-flood-of-fixed-size) has later calls refused at once, but these stayed slow for 14 s. All slow refusals then were for the busiest owner's roles; others took 0.01 s.
  The gateway used 60 to 90% of a core, and nothing was gathered. A second run agreed, with `gap_ms` at 0. Where the calls wait was not found.

**Where the checker was too strict.** In a full fabric of 64 and 96 MiB peers, 13 of 160 roles refused appends until a pin was dropped.
The checker demands that all go on, but [the reserve](../../crates/core/store/README.md#the-reserve) lets them grow only some 300 kB, and one refusing peer had grown by 296 KiB.
That seed fails again, also on `1bcf6e86`, and passes with peers four times as large. Three other seeds pass on both.
The refusals took 10 s, and 12 of 42 blamed overload, not the disk.

**What did not run.** Nothing ran at full size, on several machines or under systemd. Limits of hours or days were not waited out, and upgrades began only from the last release.
Failovers were judged by looser limits than are promised. The test has no check of its own for copied folders at new addresses, or wget's resumed downloads.
