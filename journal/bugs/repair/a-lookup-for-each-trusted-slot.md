# Listing the trusted slots took much of a core in a mass move

**How it showed.** While 49,000 slots moved among five peers on two cores, requests went unanswered. A profile put 15% of the peers' time in the listing of trusted slots for the boot record, which had taken 1.4%.

**Cause.** Every 50 ms it looked each of some 50,000 slots up in a tree, to see whether it was intact.

**Fix.** It walks the two sorted lists together. The result is the same, so there is no new test.

**Cost.** None.

One run of the outside check's `dither` (seed 810109, two cores) then took 41 s and failed no request. Runs before it took 38 to 88 s, so that shows no cure: a mass move may still saturate two cores.
