# A shift after an order left a chunk on one disk

**How it showed.** A chunk was on a refilled slot's two missing holders. One was declared lost, and a stand-in fetched the chunk from the other. With all three holders full, the other then took that stand-in's place by a `Shift`, and the stand-in dropped the only second copy. Nothing was lost, but one more failure would have lost it. The simulator's check let it pass, since it asked for only one copy in a slot that had ever had an order.

**Cause.** `Shift` counted on the other missing holder for the second copy, and the order had removed that one.

**Fix.** After an order, no holder that is up makes way for a missing one in a shift. The planner brings in a peer with room first, which the slot needs anyway to become whole. The check now asks for as many copies as before the move, up to two.

**Tests.** `after_an_order_no_holder_makes_way_for_a_missing_one_that_alone_has_everything`, and `shift-drops-a-second-copy.toml`.

**Cost.** Such a slot may take one more move, and waits if no peer but missing holders has room.
