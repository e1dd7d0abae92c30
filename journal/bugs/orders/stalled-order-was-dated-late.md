# A stalled link made a `declare-lost` seem newer than it was

**How it showed.** A review of the fix for [waiting orders](waiting-order-covered-a-later-loss.md) held an order in its link for four seconds, and wiped another holder meanwhile. The order then gave up what that holder had lost.

**Cause.** An order carried its age, which leaves out the time in transit. For a process's start that error is safe. For an order it is the unsafe direction.

**Fix.** The receiver answers an undated order with a reading of its clock. Once that has arrived, the sender takes the order's age off it and sends the result, which no delay can make too late. This happens on each link: from the caller to a peer, and from there to a proposer or a helper.

Three relatives went with it:

- The command dated its order from when it had connected. It now passes on how long that took (`Operation::LateOrder`).
- A held or retried order for a running peer struck if that peer had gone down meanwhile. The taker now compares the date with when a view last showed the peer go or come back.
- Of two orders that were both older than some rot, the second gave it up if it came 5 s after the first. A loss now names a view that had been decided when it was given.

**Tests.** `a_loss_is_not_dated_from_the_end_of_a_stall_on_its_way`; `a_loss_keeps_its_date_through_a_stall_at_any_step_of_its_callers_link` and `a_loss_keeps_its_date_through_a_stall_on_its_way_to_the_proposer`, with the planted `order-dated-on-arrival`;
`a_loss_is_dated_from_before_its_caller_connected`; `a_stalled_loss_of_a_running_peer_does_not_strike_the_absence_that_follows`; `nor_does_a_second_order_that_is_as_old_and_comes_much_later`.
`a_loss_whose_answer_is_lost_is_carried_out_once` now lets the clock readings through, since without them its order would never begin.

**Cost.** One more round trip on each link, for this order only. An order that is under way when its peer is marked down fails, and must be given again. Dates ride in frame bodies, which older builds ignore, so an order that passes through one is dated on arrival.

**Option that lost.** Letting an order outlive the view that marks its peer down if views had been stuck. The peer may have stored more and died after the order then too.
