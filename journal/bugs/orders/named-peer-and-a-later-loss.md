# A named peer and one later loss gave 404

**How it showed.** A stopped holder was named while another had all its chunks. That one was wiped ten seconds later. Reads got 404, though the named peer's disk had the chunks and came back.

**Cause.** The order stood in for the named peer's answer for as long as it stayed down, whatever had happened since.

**Fix.** It stands only while no other holder is known to have lost data since. A blank or doubted copy that was admitted after the order ends it, and a start that finds files gone beside a named holder counts as blank. A holder that lacks a body says whether it has restarted, or found that body bad, since the order.

**Test.** `named-before-the-other-copy-goes`, `named-before-the-other-copy-rolls-back`, and `the_order_does_not_give_up_what_another_holder_loses_later` in the model.

**Cost.** The operator repeats the order, if the second loss is to be accepted too, or if a holder rebooted before the others had caught up without the named one.

**Wrong guesses.** A later reboot was at first covered, for fear that the order which frees stuck views would need a second one. An old disk then gave 404s. But the rebooted peer is admitted in the order's own view: in 400 such runs, the stricter rule added no wait.
