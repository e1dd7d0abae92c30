# The outbox's work

Each commit, tick and finished effect scanned the queue of every target, so N targets cost N². Since a0d67e4 a queue waits in one ordered list,
for a commit or for a time, and an input touches only the queues that it moves on.

Three live peers on one busy machine, in the dev profile, with 4,096 messages to a call, one run each:

| | Before | After |
|---|---|---|
| 61,440 roles | 3 of 15 calls refused. After 60 s the last receiver had heard nothing. | Every 997th receiver was asked, and all had heard after 10.6 s. |
| 12,000 of a misspelt kind | 1 of 3 calls timed out. The peers then used 0.57 cores, and the role did not answer. | 0.008 cores, and it answers. |

Two more changes came with that. A failed effect rests twice as long each time, up to 16 resend times; in the simulated test it had been tried 99 times.
And a role has at most 1,024 fresh effects under way, so that it can't fill its peer's router. A plain window would let 1,024 dead
targets stop all the others, so an effect stops counting after one resend time.

## Finding the next one

A sweep's sizes are too small for N² to show as time, and time is not deterministic. Counting allocations misses a scan, which makes none.
So a loop reports what it looked at and what its input was about, with `Cx::count_work`, and the simulator fails more than twice that plus 32.
Each courier tells 48 resources at once, which is enough: the planted `outbox-scans-every-queue` fails seed 0.

This sees only loops that report. The outbox is the only one so far.
