# The promises, checked on `3f238be4`

An independent test recorded 22 runs of three to seven live peers, on fresh seeds. Peers were killed, paused, cut off, wiped, rolled back, filled, upgraded and restored, and lost power or had wrong clocks.

The records hold 622,907 operations on chunks, roles and pins. Checks also judged over 23,000 reads of datasets by HTTP and S3, 660 copies by `aws`, `rclone` and `wget`, 65,000 Python requests and 4,300 readings of orders' effects.

**What held.** No acknowledged chunk or call was lost, no call ran twice, and no read gave wrong bytes. Views agreed, and no order acted late. The scripts of the last check's six finds now pass.

**What broke.**

- One peer's clock, wrong by days, made a catalog forget publications' keys (two runs, and a script). Retries published again, retired newer versions and reopened a private dataset. That is [mended in part](../bugs/orders/publication-keys-gave-wrong-answers.md).
- A publication under way held the stop of a whole fabric for 64 s, and got no answer.
- A running peer whose address changed was marked down in 5 of 7 tries, though it should keep its roles. No request failed.
- A full fabric once refused roles' writes, which is a known issue.

**Where the checker was wrong.**

- S3's `latest/` now has `max-age=1` on purpose.
- Retiring the latest version now raises the dates of the one before. The old rule flagged 86 reads, whose dates were not recorded. Its replacement passed over 5,000 later reads, and fails the earlier build.
- It counted through the version numbers that a restore skips, and never ended.

**Not covered.** Programs with their own roles, so messages, timers and outside effects; migrations and rollbacks of builds; `vacate`, stray folders and `--recover-from`; rotation; proxies and shares of a gateway; idle native clients; very large files; large fabrics. The runs shared three cores, so they say little about speed.
