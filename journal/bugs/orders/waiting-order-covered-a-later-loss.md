# An order that waited gave up what was lost meanwhile

**How it showed.** One of three peers was paused and one was dead. The dead one was declared lost while the third had all its data. The third was wiped before a majority was back.
The order's view admitted the empty disk, and reads got 404. On live peers the same order also waived the wiped peer's votes, and a view was decided twice.

**Cause.** An order covered every disk as it was in the view that carried it, and could wait 60 s for that view. While views are stuck, no view shows what came first.

**Fix.** Orders and doubtful restarts travel with their ages, from the caller's router on, in bodies that older builds ignore. A peer drops an order that is older than such a restart, or may be.
A proposer counts a restarted voter under an order only once it has seen that voter's age. A peer that has just been paused takes no such order, since it can't know its age.
Without a majority, an order ends with its caller.

Rot has no restart to show it. So a body that was found bad in the 75 s before an order's view counts as a later loss, once.
At first that left out a holder that was given up already, so a repeated order, as for views that wait, covered what rotted meanwhile (`nor_does_a_repeated_order_give_up_what_rots_while_it_waits`).

**Tests.** The regression `order-waits-while-another-is-wiped`; `a_loss_covers_only_the_restarts_that_came_before_it` and the two tests above it, in membership's `orders.rs`;
and `the_order_does_not_give_up_what_rots_while_it_waits_for_a_view` in the model. They replace a test which demanded that an order outlive two later reboots.

**Cost.** An order that meets a reboot, or follows fresh rot of a chunk's last copy, must be repeated. An age is short by one frame's delay, which is within the caller's wait. An old build passes no age on.

| Option that lost | Why |
|---|---|
| Cover only the restarts that a view had before the order | Views wait for the order to admit them, so every such wait would take two orders. |
| Name in the order the processes that `status` showed | An order over HTTP has read no status, and thousands may have restarted. |
| Compare wall clocks | They may be wrong by any amount. |
