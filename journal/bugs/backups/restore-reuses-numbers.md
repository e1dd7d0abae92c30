# A restored fabric used its numbers again

**How it showed.** Three bookings followed a backup of `sqlite-ledger`. After the restore, three of four new bookings were answered and never reached the database, and health said `healthy`.
Separately, a snapshot of paused peers with one archive lost waited for `declare-lost`, though the manual said that it refills.

**Cause.** Generations and effect numbers come from the view's version, and pins from a counter in the view. A restore takes all of them back, so the resource's `FenceRecord` called new effects repeats.
A snapshot has no boot record, so its slots were one blank copy and two doubted ones, which is never enough.

**Fix.** `selvedge restore` leaves a mark in each data folder. A marked peer is admitted, but takes up no slot until a view with `Edit::Skip` has raised the version, and the pins' counter with it.
Roles need a quorum of holders, so none can run before the skip. A marked holder also counts a slot as whole once all its holders have pooled their data and at most one was blank.
That is inside the assumption of one lost disk, so marking one old folder in a running fabric can't make it trusted for what it lacks.

**Tests.** `examples/sqlite-ledger/tests/restored.rs`, and `a_skip_*` in the view's tests.

**Cost.** One more step in a restore, and one more view. After it, generations take two or three more bytes on the wire. The edit needs view rules 3.

## Options that lost

| Option | Why not |
|---|---|
| No step: notice the restore | A rolled-back volume has the same files, inodes and times as a power cut. |
| No step: put the clock in every effect's number | Fencing and the numbers after `declare-lost` would then depend on clocks. |
| Keep a hash of the last effect at the resource | It catches only the last one, and changes a record that users store themselves. |
| An order after the start | Timers and queued effects run before it arrives. |
| Rewrite the version in each folder | Folders end at different views, and their votes name digests. |
| Trust a marked folder outright | One peer marked by mistake would then give wrong 404s. |

A wrong guess was a fixed skip alone. A second restore of the same backup then lands on the first one's numbers, so the target follows the clock.
The larger of the two was wrong as well: [a backup that followed a restore](second-restore-reuses-numbers.md) is ahead of the clock.
