# A resource remembered more than its role

**How it showed.** Answered bookings never reached the database, and nothing said so, after a restore without `selvedge restore`, or one whose skip landed too low:
an older backup within days of two restores, or clocks that were wrong or behind. Two restores with a wrong clock also gave two pins one id.

**Cause.** [The skip](restore-reuses-numbers.md) is a guess by the clock. Only the resource knows which numbers were used, and its answer to a repeat looks like any other.

**Fix.** `FenceRecord::admit` notes its verdict in the effect, and the owner reads that. The role then commits a *lift* for that resource, which every later owner adds to the generations and numbers that it sends.

| Verdict | Why it proves a forgotten history |
|---|---|
| Fenced | If the lift commits under a view that was confirmed afterwards, no later owner had been sealed, so the higher generation is none of this history's. |
| Repeat, of an effect that this owner made and no fence has let pass | Nobody else has sent it, and the resource is known to ask before it applies. |
| Repeat, with a higher number than the effect's, which was made since the last restore or loss | No later effect leaves before this one's result has committed. "Since" is known from a holder whose process is older than the effect. |

A skip now also moves the pins' counter by chance, among 2^21 places, and a skip without a credible clock by up to 2^24 versions.

**Tests.** `forgotten_effects.rs` in the peer's `wire`, and `restored.rs` of `sqlite-ledger`. The sweep's resources now keep a real `FenceRecord`, so a needless lift would show there as a second effect.

**Cost.** `OutsideEffect` has a new field. After a lift, a resource sees higher generations than the role's callers do. [Lifts have further conditions](a-lift-passed-a-rightful-fence.md).
Lifts need view rules 3, and until then the effect waits.

## What can't be known

Take a role with one unsent effect, a resource with a higher record, and peers that have all just started. Either that state is the backup, and the forgotten history delivered the effect, or it came
after an unmarked restore, and nobody has. Disks and record are the same in both, and any note that the role might have committed could be in the backup too. The effect counts as a repeat, with a warning. A skip that landed too low is no different.
Likewise, a new owner can't tell its predecessor's delivery from a forgotten effect with the very same number. That has a warning too.
Both need the resource to take nothing between the effect and the restart or failover. They have `known_issue_` tests. A pin's id after an unmarked restore [needed another fix](pin-ids-after-an-unmarked-restore.md), since those who hold such an id never show it to the fabric first.

A snapshot with a lost archive still needs the mark. Without it, the disks are those of a running fabric in which one holder was wiped and another rolled back, where going on gives a wrong 404
(`a_restore_vouches_for_no_later_fault`). So it waits, and `status` says for whom.

## Options that lost

| Option | Why not |
|---|---|
| Skip views when a resource is ahead | One garbled record could use up the whole fabric's versions. |
| Skip at every start of the whole fabric | It would rest on the clock again, and bring the limit of 2042 to every fabric. |
| More in the `FenceRecord` | Users store it, in two columns. |
| Read the verdict from the resource's error | A repeat gives none. |
| Ask the resource before each generation's first effect | A resource without a fence would apply the question. |
