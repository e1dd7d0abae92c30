# A failing disk was passed over, and dropped the only copy

**How it showed.** In an incomplete slot, one holder's reads failed for half a minute. The others gave its chunks up, a move ended, and it dropped the slot. Six schedules did it: the other copy was wiped, rolled back, rotten or declared lost.

**Cause.** "Everyone else lacks it" was taken as proof that no quorum had acknowledged a chunk. Whether a holder could be sure was read from the view's trust level, which any restart resets and rot never lowers.

**Fix.** The [one test for giving a name up](../../../crates/core/README.md#giving-a-name-up). A holder says itself whether it is sure, and sureness proves nothing in an incomplete slot.

**Test.** `refill-passes-over-the-last-copy`, `refill-believes-a-rotten-holder`, `lost-holder-beside-a-failing-survivor`, `rot-beside-a-failing-disk-in-a-refill` and both `*-counts-as-sure` in `scenarios/regressions`; the model's loss scripts.

**Cost.** An incomplete slot waits for a failing holder, even over an unfinished write. A new repair message, `Lacking`. During that wait the failing peer fetched each body again as soon as it had stored it, about 13,000 messages a second among seven simulated peers, so a disk that fails now rests 3 s between passes.

**Wrong guesses.** Closing the six holes one by one let the rolled-back variant through.
