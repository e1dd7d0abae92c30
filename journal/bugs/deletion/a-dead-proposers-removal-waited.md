# A dead proposer's removal waited for the grace time

**Found by** an independent test of the core, which ran `remove` a second or two after it had killed the proposer. The slots moved, and then `status` advised `declare-lost`. The last release has it too.

**Cause.** A new proposer assumes that any member that is down may have run since an order to remove it, [unless the view says otherwise](removal-waited-for-a-dead-peer.md). It asked only its first view. If the order came after that, and before its first plan, the assumption stayed.

**Fix.** Each plan asks its own view.

**Why no only copy is given up.** The wait ends only for a member of which the view records that it has not been up since the order. Any other proposer removes such a member without it. The checks of the holders' copies are separate, and unchanged.

**What failed.** The first mend dropped the assumption at each view. That also removed a peer that came up and died again before the first plan, which the test's second case showed. Awaiting only those that are leaving in the first view would have done the same.

**Test.** `so_does_one_that_gets_the_order_before_its_first_plan`.

**Cost.** None.
