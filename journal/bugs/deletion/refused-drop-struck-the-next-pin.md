# A refused drop struck the next pin

**How it showed.** An independent tester on live peers paused one peer for 0.3 s, and dropped a pin that did not exist yet through another. That got 400. The next pin got that id, the paused peer resumed, and the pin was dropped with its chunks.

**Cause.** The [guard against late attempts](../orders/order-came-back-after-its-reversal.md) left drops out, since nothing undoes a drop. But a later view can undo its refusal.

**Fix.** A drop counts only if its caller had seen the view that made the pin. The other refusals that a view can lift are guarded too: of a pin for which there was no room, and of an order that the rules were too old for.
A `declare-lost` for an unknown name does not strike a peer that joins under it afterwards.

**Tests.** `nor_does_a_refused_drop_strike_the_pin_that_gets_its_id`, `a_late_loss_does_not_strike_a_peer_that_has_joined_since`, `a_pin_that_found_no_room_is_not_made_once_there_is` and `an_order_that_old_rules_refused_is_not_carried_out_under_new_ones`.

**Cost.** One retry for a caller that has missed such a view, or whose view is older than the one that the peer started from.

**Option that lost.** Refusing a drop from before the newest pin. Programs may make pins all day, and a distant caller might never get a drop in.
