# Helpers outbid each other faster than one slow disk could vote

**How it showed.** Five peers went through random cuts and restarts, and then one died. With one disk that took 2 s for each operation, 6 seeds of 500 needed over 60 s to mark it down, and one had not after 200 s.

**Cause.** After restarts a quorum can need every voter that runs. A proposer whose own disk was fast called helpers after 2 s, each time. Every new ballot needed another write of the slow disk, which so never answered the present one.

**Fix.** Each time that a proposer is outbid for a version, its next call is left alone for twice as long, up to 32 s. Detours to missing voters are still sought every 2 s.

**Tests.** `one_slow_disk_whose_vote_is_needed_holds_no_view_up_for_long`, in which the slowest seed takes 25 s, and `helpers_with_fast_disks_leave_slow_voters_time`.

**Cost.** After a long contest, a view that only a helper can decide comes up to 32 s later. That takes a partial cut which no detour goes round. After a cut that heals, the proposer needs no helper.

**Also found.** A helper that had just bid again named every member as missing, itself included. Only a call that is 2 s old now names any (`a_view_that_waits_keeps_naming_the_dead_voter_while_proposers_outbid_each_other`).

Two peers that both lead needed [one more rule](two-leaders-outran-a-slow-disk.md).
