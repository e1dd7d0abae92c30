# A drain passed over a peer that was down

**Found by** a harsh sweep of `3d6cbb52`. The schedule of seed 1642004655 moved a slot into two sites on 14 of 64 seeds. In it, a site's peers are drained or removed, but for one with a tiny disk. It had two causes.

**The planner.** If the target's peer is full, a drain takes a spare of another site, once that has lasted. It did so even if a third peer of the site was down and not yet out, and would have had room on its return. Shrinking the seed gave this case.
Now the drain waits until that peer is back or out, as it already did for the target's own peer. That can cost it the grace time.
The tests are `a_drain_waits_for_a_peer_of_its_site_that_is_down_though_the_targets_is_full` and the scenario `a-drain-passes-over-a-peer-that-is-down`. Both failed without the fix.

**The check.** In all 14 runs of the whole schedule, the site's last peer had said that it was full, with 10 to 16 of the 64 slots. No planner could have kept three sites and ended the drain. The check took a peer to have room until it has a ration, which comes only after the same wait.
Now a site does not count for a move if all its peers that take slots are up, and say that another does not fit. The checks of needless moves and of the final target are unchanged.
