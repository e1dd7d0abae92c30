# Repair's own bursts excused the queue that it met

**How it showed.** Once repair [kept every source busy](cuts-taken-for-throttled-udp.md), it took up to 0.47 of a line beside a download. Over 128 seeds the mean had risen from 0.19 to 0.22, and the top from 0.41. A test's bound was raised to 0.6 for that.

**Cause.** [Its probes](../../decisions/network/flow-control.md#repair-beside-a-download) allow for the path's jitter. But repair's own parts made them jump by 10 to 20 ms, so the more it took, the more queue it put up with.
A first probe that was late also set the baseline for many seconds, since the average began at it and probes are few beside a download.

**Fix.** Jitter counts for at most three times the least that it has been in the last minutes. The first probes are averaged evenly.

**Test.** `repair_yields_to_a_download_that_came_first_and_not_to_jitter` now bounds each run at 0.35. Over 160 seeds the mean is 0.13 and the top 0.22.

**Cost.** Under 30 ms of jitter, repair's share fell from 0.42 to 0.39, and alone from 0.62 to 0.60. Jitter that begins during a repair is taken for a queue for up to four minutes, in which repair keeps its floor.

**Wrong guesses.** A fixed cap of 5 ms on jitter left 0.37 at the top, a memory of seconds 0.41, and the even average alone 0.42. A factor of two slowed repair under jitter to 0.36.

## The tail

The test passed by its seeds. Another fix's change of frame sizes redrew them, and showed that 7 of 300 take over 0.25 of the line, and at most 0.37.

The probes' baseline forgot within 16 s, so a queue that stood passed for the distance. Now that [a longer route is recognised](repair-remembered-a-shorter-route.md), it remembers for minutes. That alone lowered the share under jitter from 0.37 to 0.36, so the limit now grows by a seventh, not an eighth.
Over 300 seeds the mean beside a download is 0.10, but five (88, 95, 109, 203 and 211) are still over 0.25, and the top is 0.32. [They had another cause](repair-took-a-standing-queue-for-distance.md). Under jitter the mean of 64 seeds is 0.38, and the least 0.20.

Growth by a sixteenth kept 40 seeds under 0.13, but left 0.16 under jitter. Halving the window after every calm of 2 s changed nothing.
