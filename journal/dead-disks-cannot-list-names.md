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

If a disk dies before anybody has heard it since the refill, the slot still waits for it or for `declare-lost`, and `status` names it. The missing holders have all that it acknowledged, but nothing shows yet that they have forgotten nothing. `known_issue_a_refilled_slot_waits_for_a_survivor_that_cannot_list_its_names` shows that. It was briefly an ordinary scenario, whose eight seeds had passed by luck.

The tests are `an_order_ends_the_wait_for_names_that_a_dead_disk_cannot_list` and the scenarios `*-cannot-list-its-names`. Of the latter's 24 seeds, 21 fail on `5c587b5d`. A first rule asked that all other holders be trusted, and harsh seed 750773167 failed under it: only the returning holder had heard the survivor. Such a round must also ask the others again, or it never learns that one has caught up.
