# Dead disks can't list their names

The sweeps found this on `5c587b5d`, as roles with no owner and peers that never caught up: seeds 1302615 and 1311484, and the harsh seeds 750775144, 750775193 and 750775992.

In each, a holder's disk died and its process ran on. Every rule for catching up took it that a running peer can say what it has, which was true until the index moved to the disk. Now it answered each comparison with "later", and whoever had to hear every member waited for ever. The failed removals of a journal file were a wrong lead.

A round now notes a member that has said so for 3 s, and `can_do_without` decides whether the others will do:

- **It is given up by an order.** It then counts as one that is given up and down. It acknowledges no chunk while the order stands, and a disk that recovers ends the order. This half was first made in `0d25851f`, and mended three of the seeds.
- **The slot is incomplete, a member has caught up since the refill, and the other holders are trusted or have run since.** That member took all the names that the dead disk had then, a survivor's too. Every later write has a second holder. Bodies are waited for as before, since their names stay wanted.

| Option | Verdict |
|---|---|
| The dead disk answers that it has nothing | It would count as a trusted copy |
| Skip any one holder, since everything is on two disks | The other disk may be a missing holder's that was rolled back, and read errors may pass |
| Prove from the filters in memory that its names are among the asker's | One false match or unfinished write spoils the sum |

The tests are `an_order_ends_the_wait_for_names_that_a_dead_disk_cannot_list` and the scenarios `*-cannot-list-its-names`. Of the latter's 24 seeds, 21 fail on `5c587b5d`. A first rule asked that all other holders be trusted, and harsh seed 750773167 failed under it: only the returning holder had heard the survivor. Such a round must also ask the others again, or it never learns that one has caught up.

## If nobody has caught up since the refill

That case waited at first, in 23 of the 200 seeds of `a_refilled_slot_does_without_a_survivor_that_cannot_list_its_names`. The missing holders have all that the dead disk acknowledged, but nothing showed that they had forgotten nothing. A start knows that, from its stop token or boot record, and threw it away since a refill had made its copy incomplete. Each copy now says whether it *remembers*.

If all missing holders are back, a move whose other members all remember may take one in without the dead disk, which stays a holder until the last (seed 1641017556). Only the last such move earns trust: after an earlier one, a name that the dead disk shares with the other missing holder is still unknown, and an order could complete the slot. For the same reason, such a survivor no longer excuses a missing holder. The simulator's check of moves had to learn that state too. It still asks that the missing holder has the chunk.

Harsh seed 1642008232 showed a second case: a stand-in's disk died while the survivor was paused. Its fellow had all its names, but could not catch up without the survivor, and only that counted. Having taken the names now does.

A slot still waits if nobody has heard the dead disk, and another of its keepers has rebooted. That one may have been rolled back, and read errors may pass, so a survivor's disk could have the only copy of a name. For a stand-in's the wait is needless if the rebooted one was missing all along, but views don't say which holder is which. It also waits if an order has ever named a peer of the slot, or if the dead disk is the one that makes way for the first of two.

The scenario that showed the wait after a reboot failed 51 seeds of 300 on `967bb1cf`, and none of 1,169 on `cd5cbe3b`. Which commit between them did that was not traced. None changed the rule above, so the known issue stays, and the scenario is now a plain test.
