# `status` said `healthy` beside a peer that had started empty

**Found by** an independent test of the operator's tools. A machine died silently, and was back with an empty disk before its fellows had noticed. For about 0.3 s `status` printed `healthy` above `Ready 2 of 3 asked`. A script that replaces disks in turn waits for that word. The last release has it too.

**Cause.** The verdict rested on the old process's last report. `status` had the new process's answer, and did not weigh it.

**Fix.** If a peer that it asked is not admitted, `status` says `unknown` in place of `healthy`.

**What is left.** `/v1/health`, the metrics, and peers outside the sample still go by reports, which may be 7.5 s old, as the manual says.

**Test.** `status_does_not_say_healthy_beside_a_process_that_is_not_admitted` checks the rule. A live test would depend on that 0.3 s.

**Cost.** None.
