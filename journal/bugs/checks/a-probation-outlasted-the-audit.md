# A probation outlasted the simulator's audit

The sweep found this as seed 7701213 of `5c587b5d`: "repair has stalled", with a slot off its target for six minutes.

The fabric was right. Three disks had filled many times, so their peers were out, with the longest probation of 640 s. Until then the target put two of the slot's copies in one site, and the planner rightly kept them on three sound disks in three. The check of settling allowed for such a probation, and the check of placement did not.

The audit now waits for as long as a probation can last, but only while a slot stays on such a peer to keep its copies apart. It still demands the target in the end. A shorter probation would let flapping disks move more data, and the move would cost a site.

The scenario is `a-long-probation-keeps-a-slot-in-place`.
