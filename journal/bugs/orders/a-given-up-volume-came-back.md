# What a late volume had vanished under `healthy`

**Found by** an independent test of suspected losses. One of five peers missed some writes, the power failed, and two started before their volumes were mounted. The operator declared those two lost, and then mounted the volumes.
The true folders stayed out as forks, and the advice was to start on empty ones. The fabric then said `healthy`, gave 404 for acknowledged chunks, and lacked acknowledged calls. After an orderly stop the folders joined, and their calls were overwritten with no word.

**Cause.** Such a folder has the bytes of an empty clone's original, and [was refused for that](../views/blank-clones-let-their-originals-in.md). Nothing remembered that it had turned up.

**The fix.** A folder that a blank start has replaced joins, so its chunks come back. If an order has named its peer since, it first copies the files of its roles to `kept-*`, and takes no view until those are durable. So a crash at any moment leaves either the copies or the reason to make them.
Health is `degraded`, and names the peer, until an operator has moved them away.

| Option | Why not |
|---|---|
| Stay out, and have views record that the folder was seen | Its chunks would still give 404 until somebody read them out, and the record would need an order to end it |
| Rename the files | The folder would join with no role at all, though a slot that still waits may need them. The disk's port has no such operation |
| Give the calls back to their roles | Those have answered callers without them since |
| Report only journals that differ | Logs are trimmed, so nobody can tell whether a record was ever the others' |

**The cost.** Room for one more copy of the roles, and the start waits while there is none. The report comes even if the order lost nothing. Takedowns and deletions miss the copies.

**What it costs the promise on clones.** The original of an *empty* clone, whose peer was declared lost, stayed out and reported a fork. Now it joins, its chunks mix in, and its roles are kept and reported. The originals of whole and damaged clones stay out as before.

**What is left.** The calls don't return to their roles, and no command reads the copies. A folder that returns after an order with no other start in between keeps no copy. The same rule would do there, for a peer that shared a slot with another that was given up. It was not built, since it would touch most returns after an order, and the sweeps had yet to meet a copy.

**Tests.** Two in `late_volumes.rs`, of which one cuts the power at many moments of the start, and two expected failures. In `forks.rs`, the empty clone has left `originals_stay_out_and_whole_once_an_order_has_let_their_harmed_clones_go_on` for a test of its own.
