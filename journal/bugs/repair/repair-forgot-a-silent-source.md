# A refill kept to one source after the other had been silent

**How it showed.** In a sweep of [repair on jittery lines](../network/repair-took-a-standing-queue-for-distance.md), one source fell silent and then stayed idle for two minutes. In the simulator, a pause of 4 s cost a refill about 75 s.

**Cause.** Everything that a silent source owed turned to the other, and stayed in its queue. The silent one was asked last until a part came from it, and after a cut none ever did, since nothing was asked of it.

**Fix.** When a part comes from the silent source, it gets its share of the bodies that have yet to be asked of anyone. Until then it is asked for one such body after every three timeouts.
The source that is passed over stays in the body's search, so giving a name up takes the same answers as before.

**Test.** `repair_returns_to_a_source_that_was_briefly_silent` in `sim`'s `lines.rs`. Over six seeds, the pause now adds 5 s to a run without it, and a cut of 14 s adds nothing, where it added 52.

**Cost.** A source that stays silent, and is not marked down, delays the last body in the queue by one timeout in every four.

**Wrong guess.** That a late part always shows that the source is back. That alone mended the pause, and not the cut.
