# The rules rose as the last old peer stopped

**How it showed.** In a rolling upgrade, the last old peer exited with "disagrees with the fabric" during its orderly stop.

**Cause.** The rules rose once every peer that was up knew them. So a mere stop, crash or pause of the last old peer locked it out, and ended any rollback.

**Fix.** The planner also waits for members that are down, until they are out. The edit's own rule is unchanged, so stored views still apply.

**Test.** `the_rules_do_not_rise_while_the_last_old_build_is_only_restarting`.

**Cost.** A dead peer puts the new rules off for the grace time, or until it is declared lost.
