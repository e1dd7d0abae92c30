# Two leaders outbid each other faster than a slow disk could vote

**How it showed.** The seeds that test [fast helpers](one-slow-voter-and-fast-helpers.md), with a disk that takes 4 s for each operation: a dead peer was not marked down in 200 s.

**Cause.** Two peers that both held themselves for the first in rank gave each other 3 s at most. Each new ballot needed another write of the slow disk.

**Fix.** A proposer that has been outbid four times for one version asks its rival every 2 s whether that still calls for votes. While it says so, it gets up to 32 s for a phase. A rival that has died gets the usual 3 s after its last answer.

**Test.** `two_peers_that_both_lead_leave_a_slow_disk_time_to_vote`.

**Cost.** After such a contest, a live rival that can't reach a quorum holds the other up for 32 s at a time, unless that one holds a `declare-lost`. The answer is a body on `Nudge`, which older builds ignore and never send.

**Limit.** Two leaders that can't reach each other at all still give each other only 3 s.
With a lasting cut between two of five peers, and no detour, the slowest of 1,200 cases takes 59 s beside a disk of 2 s, and 158 s beside one of 4 s. At 8 s, two cases have no view after 400 s. [That has since been mended](slow-voters-say-so.md).

**Failed attempt.** Doubling the wait for a rival that has never answered, with each further loss. It freed one of those two cases, and stalled one at 4 s.
In the cases that stayed stuck, one peer began a new ballot every few seconds, often with no rival's in between. So the wait for a rival is not the only cause.

**Option that lost.** A longer wait without asking, which a dead rival would get too.
