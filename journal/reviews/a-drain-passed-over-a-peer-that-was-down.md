# A drain passed over a peer that was down

**Found by** a harsh sweep of `3d6cbb52`. The schedule of seed 1642004655 moved a slot into two sites on 14 of 64 seeds. In it, a site's peers are drained or removed, but for one with a tiny disk. It had two causes.

**The planner.** If the target's peer is full, a drain takes a spare of another site, once that has lasted. It did so even if a third peer of the site was down and not yet out, and would have had room on its return. Shrinking the seed gave this case.
Now the drain waits until that peer is back or out, as it already did for the target's own peer. That can cost it the grace time.
The tests are `a_drain_waits_for_a_peer_of_its_site_that_is_down_though_the_targets_is_full` and the scenario `a-drain-passes-over-a-peer-that-is-down`. Both failed without the fix.

**The other cause.** In all 14 runs of the whole schedule, the site's last peer had just said that it had no room. The check was at first taught to excuse that, which was a wrong guess: the leaver had been declared lost, and [skipped the drain's wait](../bugs/deletion/drain-went-round-a-brief-full-disk.md#a-peer-that-was-declared-lost). With that mended, the check is as strict as it was.
