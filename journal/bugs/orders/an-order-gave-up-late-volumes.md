# An order gave up late volumes

A review of the design and two independent tests found this on real processes. After a power cut, some containers start before their volumes are mounted.

| How it showed | The cause |
|---|---|
| Of seven peers, two were late and a third was declared lost. Ten of 200 roles lost an acknowledged call, though no order had named a disk that had it | An order covered every blank copy in its slots |
| One late volume was then mounted. Half of the slots waited for good, for a peer that was back | The empty start had been admitted, so the true folder lacked the listed start and counted as blank |
| `status` showed all peers as up, and offered `declare-lost` | Nothing recorded that a folder was empty |

**The fix** has two rules.

- An order covers a holder that was admitted as blank only if an order has named that holder since.
- Views leave an empty start out while a fellow holder may need the listed folder, and list its peer as down for that cause. The true folder then returns as after any reboot.

**The cost.** A true wipe beside a dead peer takes two orders, not one. An empty start beside a holder that has restarted waits one round trip for its word. One that is left out casts only blank votes, and its slots move after the grace time. Earlier releases refuse a view that lists the new cause.

**What was tried.**

| Option | Why not |
|---|---|
| Hold back whoever ran until the last cold start, by the view alone | A process that outlives a cold start leaves no trace in views. Its disk, replaced a month later, would wait for an order |
| Go by the health reports | They don't tell a holder in doubt from one that fetches bodies, and vouch for nobody once they leave a finding out. So the proposer asks the fellow holders |
| Hold back both of two blank starts | Two wiped voters then waited for each other, and the membership's random faults never converged. The first goes in, and the second waits for its word |
| Hold back beside any blank holder that waits | Three wipes in turn beside a dead peer cost a fabric of five its majority |
| Hold back old copies too | They may have chunks that nobody else has. The first rule protects their true folders, at the price of one harmless order |

A first view that only marked the empty peer down was not a cold start, which let a clone's original in. It now is one.

**What is left.** An operator who names a peer whose volume is only late still [gives its calls up](a-given-up-volume-came-back.md). A holder that was down at an order, and returns from a reboot, needs the order again, since it may have an old disk. `status` says both.
A true folder still counts as an old copy if another start of its peer was admitted meanwhile: one of two empty starts without a power cut, the second too if the first is down for over a minute to be mounted, or a mount point that has served before. Slots then wait for orders, which lose nothing once the volumes are back.

**Tests.** `wire/late_volumes.rs`, with each rule switched off by a planted bug. Sweeps draw late volumes and damaged views after a power cut, and catch `empty-start-replaces-folder`.

Two tests in `model/losses.rs` had one order free a slot beside a wiped holder. They now give that holder its own order, and one first requires that the slot waits without it.

## A fellow that is off

A check on real processes found this. Two of five peers lost power, and one started on a bare mount point while the other had yet to boot. It was admitted, since a fellow that is down held nobody back. Their slots then waited for an order, with every folder back.

A start whose peer is down now waits for a fellow that has crashed and is not out, for its first minute. So it does for one that was stopped on a blank folder, as when two late volumes are mounted in turn. That spares the orders only after an orderly stop. After a kill the second folder is doubted, and beside the first, which is blank, slots still wait.

| Option | Why not |
|---|---|
| Wait until that fellow is back | If it is dead, a fabric of five runs on three votes until somebody gives an order, and the replaced disk's other slots keep two copies |
| Ask every fellow, to find those that are not yet known to be down | Each replaced disk would cost another view. A reboot takes longer than a conviction |
| Let the true folder keep its standing | The empty start acknowledges writes in other slots at once, so views would need a standing for each slot |

**The cost.** A replaced disk begins to refill a minute later while any fellow holder is down. In a large fabric that is usual.
An independent test found a second cost. If a third peer of five crashes or stops within that minute, two listed peers are left, and the blank vote makes no quorum for the view that would list it. No role serves until a peer is back, also after the minute. Without the wait, 11 of 40 did.
To hold nobody while no vote is to spare would undo the fix in a fabric of five, where it was found. To admit the start with a third peer's orderly stop would do so whenever an operator stops all to mount volumes. It is a known issue.

## The held peer said `degraded`

The same check found that a peer which was held back said `degraded`, with no unavailable slot, while none served. It is not listed, so it gets no reports, and the view alone showed only one peer as down.
A verdict without reports now counts the slots that the hold may be for: those of the held peer with a holder that has restarted since. That is an upper bound. `a_peer_that_is_held_back_says_that_slots_cannot_serve` is the test.
