# Blank clones let their originals in

**The problem.** [A damaged start listed the greatest reach](a-damaged-start-shut-an-intact-copy-out.md), and an empty one none. So the original of such a clone joined as an old copy, and nothing was reported.
To refuse every such folder had lost data before: two true folders stayed out behind blank starts, and `declare-lost` gave up what only they had.

**Where the loss really was.** The first guess was that the original loses its writes by joining. It does not. A blank holder and a doubted one are a majority, so beside clones each slot of that peer waits, and it takes what the original brings.
Only an order ends that wait. The clones then run those roles in later generations, and an original that comes afterwards gives way. `status` asks for that very order.

**The mend** has two parts. Both hold only for a folder whose view is the last before a cold start, after which most members were in doubt. Otherwise the others can't be clones.

| The folder in its place | Before an order names this peer | After one |
|---|---|---|
| Whole, or rolled back unseen | Out if it goes further, as before | The same |
| Damaged, with batches past the damage | Out if it goes further, and every other holder of its slots, then and now, runs and has been whole | Out |
| Empty, known to be old, or damaged at its end | Joins, and loses nothing | Out |

- Replay stops at a hole, but reads on, so it knows the journal's last batch. A damaged start now lists that. The short reach that once shut true folders out was the last batch *replayed*.
- From rules 6 on, each member records the last view that declared it lost. A folder that stays out keeps its data, and both sides report a fork.

The other holders decide the second row. If all are whole, each write that a true folder acknowledged is on one of them, so refusing it costs nothing. If one is blank too, the two may have been a quorum.

**A wrong guess, which a review found.** At first any raised floor among the peer's slots stood for an order. But an order raises the floor of every slot of the peer that it names, and nearly all peers share one.
So after a power cut, `declare-lost` for a dead disk shut out the true folders of others that had started once on empty ones, with no clone anywhere. Live, 16 of 16 acknowledged chunks were lost on seven peers with two late volumes, and 8 of 8 on five with one.
Asking for all floors would not do: in a fabric of three, every slot names every peer. The second row had a like gap, found by reading. It looked only at today's holders, which are all whole once the lost one is replaced.

**What is left.** An order for another peer lets shared slots go on. An original that joins afterwards brings its chunks, but gives way in roles that have gone on. A true folder has the same bytes and does the same.

**Why the last row joins.** Take a run with no clones, in which the same requests reach only this peer before the power fails, and its volume is then mounted late. Every disk has the same bytes. That folder must be admitted, and a second such folder would be needed.

| Option | Why not |
|---|---|
| Refuse a folder with records that no other holder has | After a power cut under load, every owner has some. No record says that it was acknowledged |
| Each peer notes how far its fellow holders' journals have come | That is exact evidence, but costs every busy peer a write and messages each second, and the last second stays open. It would refuse only originals that lose nothing by joining |
| Set the folder's role journal aside, and join | It needs room and a lasting report for the kept files, and still mixes chunks |

None of these was built.

**The price,** which [a later change](../orders/a-given-up-volume-came-back.md) has ended. After a power cut, a start on an empty folder and `declare-lost` for that peer, the true folder stays out until it is emptied. It can't be told from an original then, and the order has given its data up. `--recover-from` still reads its chunks.

**Tests.** In `forks.rs`, `a_clone_that_stays_damaged_keeps_its_original_out` was the expected failure. Three more try rot, a lost role journal and an empty folder, on one and two peers: originals after an order, originals before one, and true folders.
`an_order_for_one_peer_shuts_no_true_folder_of_another_out` has the review's schedule, on three, five and seven peers.
