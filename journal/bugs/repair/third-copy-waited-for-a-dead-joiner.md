# A third copy waited for a joiner that had died

**How it showed.** A sweep, at seed 6200988. A fabric had shrunk to two peers, three joined, and one of those died before it had copied anything. Six minutes later some slots still had two holders, though the other two joiners had room.

**Cause.** The dead joiner was those slots' third target, and a member that is down keeps its place for the grace time. With a grace time of 100 s, the same schedule had every third copy within seconds of its end.

**Fix.** A slot that has fewer holders than its target takes any spare if no peer of the target can come in. That costs one more move if the joiner returns.
`a_third_copy_does_not_wait_for_the_grace_time_of_a_joiner_that_has_died` shows it.
