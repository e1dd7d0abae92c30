# Slow reads of many roles hold a quick write

**Cause, by reading.** Roles that wait for time take it in their order, so a quick write waits for one slow turn of each.

**Tried.** While a peer was behind, `Owners::tick` sorted the due roles by their due time plus their last stint times their number. Behind three reads of 150 ms for each of 40 roles, a write then waited for at most six, and a read failed, untraced.

**Wrong guess.** In that model the write was as quick without the change. With no test that shows the wait, the change was left out.
