# Three things that health missed

## The roster's majority

An independent test of operators' tools found hosts of 2, 1 and 1 peers with no `Risk`, though no write succeeded without the first. Exposure counted only each slot's holders, and counted those that were down as if they served. Now a site or host stops a slot if the holders that are up without it are no majority, and stops all if the voters are none. Such fabrics stay `healthy`, and say what is at risk.

Five tests had asserted that there is no risk in a fabric with half of its roster on one host. They meant that no two copies are together, and now assert that. The new tests are `a_host_without_which_no_majority_is_up_puts_every_slot_at_risk` and `risk_counts_the_peers_that_are_down_already`.

## A bad sector on every holder

This was a known issue. Bytes that can't be read may come back, so a search only waited for them, and no view listed the chunk. Now it is listed after 10 s, if only disks that are otherwise sound may have it. The holders go on trying their sectors, so one that reads again ends the loss by itself. They give the sectors up once the chunk leaves the list. A disk that fails as a whole is still only waited for, since its chunks could fill the list.

The mend was first made in `0d25851f`. Its test is `a_bad_sector_on_every_holder_is_a_loss_that_ends_in_each_way`.

## First comparisons that have not begun

[An earlier entry](../../decisions/network/shortages-that-pass.md) argued this. In a large roster a new peer begins its first comparisons one by one, and a late founder counted only those under way as open. It now counts the rest too. So the founding of over 512 peers is `healthy` up to 10 ms later for each member. The test is `a_late_founder_is_not_healthy_before_its_first_comparisons_have_begun`.
