# A recovery queued a flood

**Found by** an independent test of recovery, on 132 live peers. One gateway had a line of 8 Mbit/s, and was given three times as many writes as that carries. After a blackout it served 1 of 4,650, and 4,047 had no answer in 14 s. The build before [the new start](../../decisions/network/starting-again.md) served 860, and refused most of the rest at once.

**Cause.** A recovering caller marked no chunk as surplus, and did not count those that it moved to the backlog among its transfers. A chunk's wait for a moving line has no deadline, so the queue grew for 15 s and held up all that followed.

**Fix.** Both ways out of the lobby count a transfer by the same function, with no exception for a recovery. A caller behind a listed thin line does not start again at all.

**Cost.** After a blackout, a few chunks can again be refused for a line that only seems full.

**Test.** `a_flood_of_writes_after_a_blackout_is_held_to_what_its_line_carries`.
