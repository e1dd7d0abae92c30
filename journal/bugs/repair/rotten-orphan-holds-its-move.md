# Rot in an unfinished write held a move for hours

**How it showed.** A move uncovered rot in a chunk that only one holder had. With every peer up and sound, the slot was still moving after six minutes.

**Cause.** The holder keeps the name until the epoch ends, and its request for a new epoch was dropped because a move ends with one anyway. The move waited for that holder.

**Fix.** The request restarts the move.

**Test.** `rotten-orphan-holds-its-move.toml`.

**Cost.** View rules 3.
