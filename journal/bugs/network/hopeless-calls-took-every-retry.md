# Hopeless calls took every retry

**Found by** an independent test of recovery, on seven live peers. A gateway had 40 calls a second for roles that waited for a dead peer, and 10 for sound ones. It was cut off for 4 s. Up to 19 of 160 sound calls then waited out their 10 s, where the build before [the new retry budget](../../decisions/network/starting-again.md) failed none.

**Cause.** Each view made every refused call count as untried again, and the newest went first. They earned nothing, so 20 requests a second were all that there was, and the older sound calls never had a turn.

**Fix.** A refusal keeps its weight through a view, unless that brings its peer back. A refusal that comes promptly costs a tenth of a request, so up to 200 a second can be made, as before.

**Cost.** Waiting calls poll prompt peers as often as they used to.

**What is left.** While a fabric of over 128 peers has a silent site, refusals cost in full, since all callers' would add up. A call that has been refused several times can then wait behind newer ones that are refused for good.

**Test.** `calls_that_keep_being_refused_keep_no_other_waiting`.
