# Copies were moved together for no cause

An independent check of clients' records found that two seconds of a full disk cost a site a fifth of its slots, and that a peer stayed out of an empty fabric. The outside check had seen an emptied fabric move slots into two sites. Small sites that stayed full gave one host every copy.

## Causes

- The target was believed. Whatever changed it for a moment, such as an eviction or a ration, moved copies together at once.
- A full disk cut a ration without a wait, whoever had filled it, and made each rise eight times slower.
- After a drop, the peers that freed their part last seemed too small for their shares.
- A cut went an eighth below what fits. At 92% full, three small sites gave up about 290 copies where 45 would do.
- A peer that is out kept its figure for a slot's size, and only peers with a `--size` could correct it.

## The fix

`planner/apart.rs` judges every move of a complete slot, at its start and until its end. It replaces the special case for peers on probation. A holder that must stay takes a place in the slot's goal, so that it holds up no other holder's drain.

Only a peer that is limited by its own size has its ration cut at once. A cut goes to what fits. The holders of the first slot say what a slot takes while some peer is out as too small, and a peer that is out lowers its own figure from what it still holds, since in a full fabric without sizes everybody is out.

Checked for the same mistake: rebalancing, drains, spares, stand-ins, holders without memory, and a repair whose dead holder returns. All pass the new rule. A refill and the return of a missing holder don't, since roles wait for them.

## What was weighed

- Never to move before writes are refused would leave a full small site's slots with two copies of all new data, for good. So a peer whose own data passes nine tenths still gives up what does not fit, and a disk that stays full gives way after 10 minutes, as a dead one would.
- A cut to exactly what fits left no room for two peers to exchange slots. It leaves a 128th, or five slots if that is more and no more than an eighth. With one free slot, 4,000 small peers moved three times as much.
- To wait until the incoming peer had been sound for 15 s missed a peer that was 99% full and sound. The wait is now for room.

## What the first version broke

Nine of 1,850 more seeds of the drawn fabrics came to rest with a slot in one site or on one host, beside room elsewhere. A holder that stayed could take only a newcomer's place in the goal, and now takes the best. Small rations had no slack. And the target spent rations on slots that a full holder kept, so a slot on one host now takes what is unspent. All 3,000 seeds pass, and the test keeps four of those.

An independent test also saw a sound peer emptied and refilled after a drop. In a full fabric without sizes all are out, and the target has only three stand-ins. A holder that is about to settle now keeps its slots meanwhile (`no_peer_is_emptied_for_stand_ins_when_all_have_room_again`).

## Cost

Beside a full disk that is its site's only one, new chunks have two copies for 10 minutes instead of 15 s, under `degraded`. Small sites beside one large host now fill completely, and new chunks then have two copies on that host until a peer is added. Growing data cuts rations about twice as often.

## Tests

They are at the end of `views/sites_drawn.rs`, with `a_drain_leaves_a_slot_to_one_host_only_if_no_other_is_to_stay`. The simulator now refuses any move that takes a site from a holder that could stay.

Three tests changed with the rule. `uneven_sites_fill_their_disks…` had demanded that one host take whole slots, and now forbids it. `data_that_hovers…` now demands that every copy that fits is kept, and hovers below its peak. `peers_that_are_about_to_settle…` needs failing disks to get all copies onto one host.

Two checks are strict again. One slot on probation had excused every misplaced slot in the simulator's audit; now each must have its own excuse. `assert_copies_apart` compares the whole exposure, and a new test counts the slots at risk where the roster's majority does not hide them.
