# Repair never started during restarts or a stream of orders

**How it showed.** In a rolling restart, three peers died three grace times apart, and chunks were lost. While a program made and dropped pins, a dead peer
was not out after 30 minutes.

**Causes.** The grace clocks lived in the proposer's memory, and a roll restarts each proposer in turn. Among five peers each step also took over a third of the roster
down, which set the clocks back. And the planner waited until no decision was being spread, which never happens between orders that come back to back.

**Fix.** Every peer keeps the clocks, and records them in its journal of views. They stand still, and no longer start again, while over a third is down. The planner waits only
for the decisions that were out when it became due, and for members that lag at most 30 s.

**Tests.** `tests/fabric/grace.rs` and `a_program_that_keeps_making_pins_does_not_put_off_repair` in `core/membership`.

**Cost.** While any member is down, each peer writes a small record sixteen times in a grace time, and more often just after its start. It is a new kind of record, written only under rules 3.
A peer does not count the time in which it did not run, so repair may be late by that, and by a quarter if every peer keeps crashing. A peer with an empty folder starts from zero.

| Option that lost | Why |
|---|---|
| A time in the view, moved on by an edit | A stream of views for as long as anybody is down, which in a large fabric is always. |
| The wall clock | One wrong clock would remove a peer for good. |
| Clocks in every peer's memory only | No process lives for the 7 days where a build ships weekly. |
| One clock for each member | 16 million of them at a simulated founding of 4,000. One for each view that takes members down is enough. |
