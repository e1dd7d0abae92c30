# Hopeless calls took every retry

**Found by** an independent test of recovery, on seven live peers. A gateway had 40 calls a second for roles that waited for a dead peer, and 10 for sound ones. It was cut off for 4 s. Up to 19 of 160 sound calls then waited out their 10 s, where the build before [the new retry budget](../../decisions/network/starting-again.md) failed none.

**Cause.** Each view made every refused call count as untried again, and the newest went first. They earned nothing, so 20 requests a second were all that there was, and the older sound calls never had a turn.

**Fix.** A refusal keeps its weight through a view, unless that brings its peer back. A prompt refusal costs an eighth of a request. That still failed 3 to 5 of the 160, since those roles' owner stays silent and refuses nothing. So a fabric of up to 128 peers, whose few callers make no flood, has eight times the budget: 160 a second, where it had 200.

**Cost.** Waiting calls poll prompt peers as often as they used to.

**What is left.** In a fabric of over 128 peers, a call can still wait behind newer ones that get no answer, or that are refused while a site is silent, if those come over 20 times a second.

**Test.** `calls_that_keep_being_refused_keep_no_other_waiting`.
