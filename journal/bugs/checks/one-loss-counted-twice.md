# One loss counted twice

The sweeps found this. Five of the eight failures in [a sweep of fresh seeds](../../reviews/sweep-of-fdccb5da.md) had one cause. In each, two holders were away past the grace time, and one peer lost segments. The traces then show `level-stays-bereft` at one or two more peers, which had lost nothing.

A peer that is to take a bereft holder's place in an incomplete slot [inherits its state](../../decisions/disks/checking-the-stored-index.md). The move can be cancelled, or the loser can come back in a later one. Two holders then said that they were bereft, which is a majority, so a view listed the slot for losses that nobody can name. Peers keep their leftovers of such a slot, which is why seed 1308442's leaver never left. I had taken that for a bug of its own.

| Option | Verdict |
|---|---|
| Forget the inheritance when the move is cancelled | Not built. The heir may crash and miss that view, and a loser that returns by a later move still counts twice |
| Record the loss in the view | Not built. It takes a view for each slot, and a new edit |
| Inherit the loser's id | Chosen. A copy stands for nobody, one peer or several, and copies that all stand for one peer count once |

No real loss goes unreported by this. A write is acknowledged by two disks, so one disk's loss can't take it, and wherever two peers have lost segments the count is as before. The id is a tail of the journal's record. A record without one counts as the peer's own loss, as it did.

All five seeds pass, as do 7701292 and the harsh seeds 750772875 and 750775167. Two are scenarios in `scenarios/regressions`, and the leaver's failed on seven of its eight seeds before.

The mend was first made in `0d25851f`. It costs a byte or two in a bereft holder's reports.
