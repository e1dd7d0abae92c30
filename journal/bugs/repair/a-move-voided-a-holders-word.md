# A move voided a trusted holder's word

**How it showed.** A sweep of overlapping faults, at seed 505203: two slots never recovered after one disk was rolled back and another had been full for four seconds.

**Cause.** A move had restored a missing holder whose disk was full, so that one was doubted, though its process had run all along. A second holder was then rolled back, and the third was trusted.
A doubted holder counts as remembering beside a trusted one that has caught up since the slot last moved. But "moved" meant `placed`, which rises whenever a move begins, ends or is cancelled. The move that was to replace the full disk so voided the trusted holder's word, and the slot waited for an order that it did not need.

**Fix.** Each member keeps `held_since`: the epoch since which every quorum has included a majority of the present holders. A move that changes no holder leaves it alone.
A move that ends sets it to that move's start, if its next holders were up throughout and included all the missing. Any other change of holders, or a skipped view, sets it to `placed` as before.

**Test.** `a-move-begins-beside-a-new-holder-and-a-loss.toml` in `scenarios/regressions`. It failed in 35 of 60 seeds, and now in none of 200.

**Cost.** Eight bytes for each slot that a peer holds. No format or protocol changes. A peer that skipped views still waits, unless a fellow did not.

**Wrong guess.** That it was enough to ignore moves that change no holder. Five of the 60 seeds still failed, where the rollback came before anyone had caught up after the move's end.
