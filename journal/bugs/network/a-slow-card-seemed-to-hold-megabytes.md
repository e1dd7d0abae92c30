# A slow card seemed to hold megabytes

**Found by** the sweep of `3d6cbb52`, at seeds 1641006531 and 1641019703. With network cards of 1 Mbit/s, one read was refused for 25 s while others were served. Their scenario failed 3 of 100 seeds on `5c587b5d`, and 2 of 400 on `1bcf6e86`.

**Wrong guess.** It was listed as overloaded peers refusing by chance. But the read had the highest priority, and each refusal came back within a millisecond.

**Cause.** A peer reads no chunk for a link on which 24 MiB wait. The simulator worked those bytes out from the time that the link is booked for, at 1 Gbit/s whatever the card. So three chunks of 8 KB passed for 24 MB. A live peer counts the bytes.

**Fix.** The simulator uses the card's speed where that is lower. The product, the workload and the checks are as they were. The 400 seeds pass.

**Test.** `reads_that_fill_a_slow_card_are_slowed_down_and_none_is_refused`. Before, the first seed of the sweep had 8,610 such refusals.

**What is left.** At a true 24 MiB the refusal still takes no notice of priority. Only the caller's own requests can fill its link. Drawn tunings lower the limit to 64 KiB, and so still reach it.
