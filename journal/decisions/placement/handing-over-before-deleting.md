# Handing over before deleting

## The problem

A peer dropped a slot as soon as a view named it neither as a member nor as missing. That rested on an inference: whatever ended its part had left the data elsewhere. Two schedules made it wrong.

- A fabric of one grew. The founder and a joiner acknowledged writes in the first move, the founder died, and the move was cancelled. The joiner deleted the last copies: 20 of 20 chunks and an answered call, on live peers.
- Two frozen holders were declared lost, woke behind a cut and acknowledged a chunk. Both deleted it with the next view.

## Options

| Option | Outcome |
|---|---|
| Never cancel a move while its sole holder is down | Passed the first schedule, but not with a restart of the joiner, nor with a timeout. It stays, only so that reads find the joiner's copies meanwhile. |
| List the incoming holder as missing when such a move is cancelled | Not built. A joiner that is too small, or a slow copy, would stop the slot's roles, and the second schedule would remain. |
| Compare the slot's digest, and drop it if a quorum has the same | Not built. The digest is a sum that counts names without bodies, and under writes it is seldom equal. |
| Write each leftover again through the router | Not built. It needs a request for each pin, competes with users, and can't reach one member while no quorum is up. |
| Offer full names with their pins, and let members fetch what they lack | Chosen. Bodies travel as repair does, under its limits. |

An ordinary move costs 33 bytes and its pins for each chunk, to each of three holders, and one round trip for each page of 2,048 names. The old holder frees a page on the first quorum of receipts, so a slow or full third holder delays nothing. Nothing is stored: a start offers whatever it finds. It may so offer chunks again that compaction had yet to remove.

## What the first drafts got wrong

- **A quorum is not enough.** After a cancelled move the sole holder is a quorum, and has everything. The joiner deleted its copy, and the one disk was lost next. A leftover now needs two disks as well.
- **Keeping the data is not enough.** The founder came back empty, was declared lost, and denied the chunk before the offer came. A role would have begun again from nothing, in a generation that then outranks the leftover. So a slot that no holder can vouch for asks every peer first. That is a message to each peer, so it is not done where a holder of three remembers.
- **A trusted incoming holder does not vouch.** It may have only the names. The model check found it giving one up while the leftover's offer was delayed, with seven stalls.
- **A call that was under way committed on one disk.** A sole holder refused new writes once its move was cancelled, but its owner counted itself as the new epoch's quorum for those that waited. The model check found that with one stall. A sole holder now commits nothing and answers no poll. The price: after a restart its roles can't be read until a move to a second holder begins.
- **A sole holder's disk was "the truth".** After a reboot it did not wait for its incoming holder, or for peers that were down. One of 800 drawn schedules of growth rolled it back while the joiner restarted, and lost answered calls. It now waits for every peer, as three doubted holders wait for each other.
- **A name whose body was still being written** was forgotten as one without a body. The body then landed with no pin, and was freed.

## What stays

- A peer that is removed while it is down is shut out, since removal revokes it. What it acknowledges on waking stays in its folder. Such a removal [now waits](../../bugs/orders/removal-shut-out-an-only-copy.md) if the peer may have an only copy.
- Two more gaps were [closed later](../../reviews/breaking-handovers-and-losses.md): a refill's wait for peers that are down, and a change of proposer.

## Checks

The model check has three scripts of a growing slot, and fails a run in which a peer deletes a chunk early. The simulator checks each deletion against the holders' synced files. The sweep catches `handover-deletes-unconfirmed` within 130 seeds, and one harsh family stops a joiner in its first move.
