# A read of very late holders never gained priority

**Found by** CI on a starved machine. In the rolling upgrade under load, a read was refused after 10 s with "the peer is overloaded". It was left open with [the same bug in confirmations](a-confirmation-never-gained-priority.md).

**Cause.** A read gains priority while it is kept back from all its holders. A refusal is believed for 0.5 s. If answers come later than that, one holder is always being asked again, so the read kept its first priority.

**Fix.** An operation also gains priority when it asks again a peer that has refused it, unless it has been kept back in between.

**Test.** `a_lone_read_gets_through_holders_that_answer_very_late`. Without the fix, 5 of 20 reads fail with answers 0.7 s late, and 13 of 20 at 1.5 s. With it, none does.

**Cost.** An overloaded peer serves a repeated request a little sooner than a new one, as it already did one that was kept back.

**Not chosen.** Gaining with each refusal. That would favour every read that one busy holder has passed on to the next.
