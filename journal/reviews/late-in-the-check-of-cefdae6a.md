# What was late in the check of cefdae6a

[That check](promises-checked-from-outside.md#the-check-of-cefdae6a), by outside checkers on live peers, broke three checks of time. Each was traced from its records, and two were staged on cefdae6a with three cores. No code changed.

## 504 in seven fabrics: the shared disk

The seven fabrics shared only the machine. Three of them noted late syncs of their own checker, of 1.0 to 2.7 s, at the same moments to within a second. In all seven, writes slowed from the same ten seconds on, and reads of chunks hardly did.

To stage it, seed 1030100 ran `partial` and a calm with its folder on a loop file system. For 30 s of the calm, that was frozen with `fsfreeze` for 1 s at a time.

| Median, over 30 s | The check, its worst 10 s | Frozen, two runs | Not frozen |
|---|---|---|---|
| A list's call | 1.0 to 5.9 s | 0.51 and 0.44 s | 0.09 s |
| A call of the busiest courier | 5.8 to 10 s | 10 s; 8 of 14 and 8 of 13 got 504 | 0.21 s; none of 85 did |
| A read of a list | 0.09 to 0.13 s | 0.09 and 0.11 s | 0.08 s |

The 504s gave the same cause as in the check. A courier's call needs several syncs in a row, and its calls queued. They were quick again within 6 s of the last thaw, in the run that was looked at.
The checker noted one stall in one frozen run and none in the other, so a fabric that noted none may still have had them.
A slow disk is a fault, so P39 did not apply. The one 504 of a list, whose holder was "still catching up", was not reproduced. Its fabric had the longest median, 5.9 s.

Both frozen runs then ended at the checker's limit of 60 s from the calm's start, which the staging had used up, so neither read its data back. One had two third copies outstanding 17 s after the thaw, where 20 are allowed. The other had one role activating under load.

## A removal of 67 s: repair yields to delay

That checker keeps its disks in memory, but its packets cross a relay in Python, which shared the saturated cores. A read of a list took a median of 0.15 to 0.48 s during the slow part, and under 0.06 s once the load had ended. For 25 s, the slots that were being filled hardly changed.

| The same scene and seed | The removal |
|---|---|
| As it is | 8 s |
| 70 ms more each way | 12.5 s |
| 0 to 140 ms more each way, wandering with a period of 6 s | 47 s, of which 35 were for the last four slots |

Each ran once, and `status` took under 10 ms in all three. So delay that wanders is enough for the stall, with no lack of processor time in the peers.
That fits the rule that [repair yields](../../docs/overload.md#chunks-and-lines) while delay stays above its least: at its floor of 100 kB/s, each of the scene's chunks of 1 MiB takes 10 s. Repair's rate itself was not measured, so [the link's own throttling](../bugs/network/wandering-delay-throttles-a-link.md) may have had a part.
A peer can't tell such delay from a queue that its repair causes. P46 promises that a removal finishes, and the 60 s are the checker's.

## A read of 13 s: its queue moved

The record of the chunk's write gives its size, 100 kB, for which the checker allows 33 s. When the read began, 33 reads of 8.7 MB were under way through the same relay.
At its gateway, nine other reads of 100 or 300 kB ended while it waited, never over 3.5 s apart. A chunk has 10 s from when it or its queue last moved, so P41 held.
