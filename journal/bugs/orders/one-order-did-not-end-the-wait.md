# One `declare-lost` did not end the wait

Four causes, each with its test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rebooted voter died again, and no order had any effect until another ballot began | Its vote stayed in the tally with no age, which voided every order | It counts as silent, and `status` names it | `a_restarted_voter_that_dies_again_does_not_hold_up_the_orders` |
| 22 of 41 peers with slow disks dropped the order after 10 s | 16 or more missing voters were taken for no majority | The proposer says whether a majority votes, in a body that older builds ignore | `one_order_frees_a_large_fabric_with_slow_disks` |
| By reading, after a 503 beside two joiners and two dead peers | A caller only ever asked the same four peers | It moves on to the next four every 2 s | `an_order_moves_on_from_peers_that_all_fail_it` |
| Two of three rebooted at new addresses. The order freed a view every 2 s, and none admitted them | The check that the old processes are gone lapsed between stuck ballots | It goes on while a majority is stuck. An order also ends 70 s after it was given, wherever it is held | The regression `order-frees-views-that-admit-nobody` |

**Cost.** An order that waits reaches more peers.

**Wrong guess.** Removing the vote from the tally. A group that has answered is not called again, so a voter that was alive would be missed.

With or without an order, proposers with quick disks also outbid each other for minutes if the quorum needed disks that take 2.5 s a write. That took [another fix](../views/one-slow-voter-and-fast-helpers.md) (`views_go_on_if_a_quorum_needs_disks_much_slower_than_the_proposers`).
