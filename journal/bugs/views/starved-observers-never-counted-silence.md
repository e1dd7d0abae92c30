# Starved observers never counted a whole silence

**Found by** the sweep. On a saturated machine, 16 dead peers could stay up in the views for over a minute.

**Cause.** Two rules for rare events applied all the time there. Every late turn counted as a stall, and put each silence off by more than the turn had lasted.
And proofs of majority contact came so late that they often lapsed for a moment. Each lapse counted as a cut, and began every silence afresh.

**Fix.** Observers and site monitors leave out only lateness beyond twice the usual lag, for which their timeouts allow already.
A starved peer's lapse is no cut if the new proof began within a proof's life, and the slack, of the last one. Writes still stop during any lapse.

**Tests.** `a_saturated_machine_marks_its_dead_down_within_a_minute` runs 20 seeds. Before, 6 of the first 40 failed, seed 7 among them, and now none of 99 does. `monitors_whose_every_turn_is_late_still_convict_a_silent_site` holds the monitors to it.

**Wrong guess.** The first rule alone left seed 1 of `upkeep-feeds-an-overload.toml` failing.

**Cost.** A starved peer now suspects others sooner. Roles on that machine still wait about 50 s, over half of it for the first proof.
