# A third copy waited for a joiner that had died

**How it showed.** A sweep, at seed 6200988. A fabric had shrunk to two peers, three joined, and one of those died before it had copied anything. Six minutes later some slots still had two holders, though the other two joiners had room.

**Cause.** The dead joiner was those slots' third target, and a member that is down keeps its place for the grace time. With a grace time of 100 s, the same schedule had every third copy within seconds of its end.

**Still open.** Nothing is lost, and the slots are no worse off than if the joiner had died a minute later, as a holder. It was found too late for a change to the planner to be tried by others.
`known_issue_a_third_copy_waits_for_the_grace_time_of_a_joiner_that_has_died` shows it.
