# A slot was moved for ever onto a peer that it did not fit

**How it showed.** In a sweep of full fabrics, a nearly empty peer counted as full long after the faults. A slot larger than that peer moved onto it and filled it, the move was cancelled, and it began again as soon as the peer had dropped the data. Each turn cost four views and the peer's whole size in traffic.

**Cause.** A peer worked out a slot's size from the slots that it held. One that held none gave no figure, which the planner reads as room.

**Fix.** A peer that is filled by its first incoming slots reports their size so far, and keeps that figure for 10 minutes. Judging by other peers' figures lost: peers with room give none, and a size does not say how much of it chunks may use.

**Test.** `a_slot_is_not_moved_again_and_again_to_a_peer_that_it_does_not_fit` in the simulator's `tests/sizes.rs`.

**Cost.** The move is still tried every 10 minutes, since slots may shrink. After a drop, such a peer may wait that long for a slot.
