# Helpers outbid each other faster than disks could vote

**How it showed.** Five peers whose disks take 10 s for each operation, four of them restarted, made no view in 300 s.

**Cause.** A proposer without a quorum called helpers every 2 s, and each gave its ballot up after 2 s, whatever the disks took. A voter holds 16 answers until its disk agrees, and repeated calls pushed each out before then, so no vote was ever sent.

**Fix.** Both waits add what a vote takes on the peer's own disk. The time that a rival is given follows disks of up to 15 s, where it stopped at 4 s. A repeated call adds no second answer.

**Test.** `rival_proposers_agree_on_disks_that_take_ten_seconds`. It takes 60 to 70 s, of which the start is 50.

**Cost.** After one slow write of its own, a proposer calls helpers later by twice that time, and gives a rival four times that time, up to 60 s.

**Wrong guess.** That the limit of 16 s on a rival's time was the cause. Lifting it alone changed nothing.

A peer knows only its own disk, so [helpers with fast ones](one-slow-voter-and-fast-helpers.md) needed another rule.
