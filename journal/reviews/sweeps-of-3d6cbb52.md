# The sweeps of `3d6cbb52`

Nobody had run these seeds before. No run lost an acknowledged write or gave a wrong answer to a client. The seeds replay only on that commit.

| Sweep | Seeds | Failed |
|---|---|---|
| `selvedge sweep` | 1641000000..1641020000 | 11 |
| An independent test's harsh schedules | 1642000000..1642020000 | 6 |
| Its orders that give nothing up | 1643000000..1643002000 | 0 |

`selvedge sweep` has [ports of the other two](../decisions/tools/harsh-seeds.md), so about 1,000 and 200 of the 5,000 seeds in CI are of those kinds.

| Seeds | Cause | Now |
|---|---|---|
| 1641000101 | [An order came before the detector](../bugs/repair/an-order-came-before-the-detector.md) | Fixed |
| 1641002772 | [An unreadable index counted as a loss](../bugs/repair/an-unreadable-index-counted-as-a-loss.md) | Fixed |
| 1641003449 | [Roles waited for bodies](../bugs/repair/roles-waited-for-bodies.md) | Fixed |
| 1641003791, 1641008479 | [A peer never settled](../bugs/repair/a-peer-never-settled.md) | Fixed |
| 1641017556, 1642008232 | [A dead disk can't list its names](../bugs/repair/dead-disks-cannot-list-names.md#if-nobody-has-caught-up-since-the-refill) | Fixed, unless another keeper has rebooted. Of 32 seeds of the second, 12 failed and 6 still do |
| 1641000390, 1642004655, 1642004683, 1642006664 | The planner moved a slot into two sites | The first is fixed in `8645c5a9`. The second is [traced](a-drain-passed-over-a-peer-that-was-down.md), and had [one more cause](../bugs/deletion/drain-went-round-a-brief-full-disk.md#a-peer-that-was-declared-lost). 32 seeds of each of the others no longer show it |
| 1642004655, 1642007386 | [A start was admitted after the order](../bugs/repair/an-order-came-before-the-detector.md#what-is-left) | Open |
| 1641006531, 1641019703 | The read-back keeps 144 reads open against lines of 1 Mbit/s. Overloaded peers refuse by chance, and one read was unlucky for 25 s | [A fault of the simulator](../bugs/network/a-slow-card-seemed-to-hold-megabytes.md). A read-back that eases off hid it, and was undone after a review |

The fix for dead disks also changed the check of moves: one may end without a chunk that only a failing disk had, if that stays a holder and a missing holder has the chunk. The other failures were faults of the simulator:

- **1641015702, 1642006629.** A peer was paused with its receipts, and deleted a leftover on waking. The receipts were true, but their senders had rightly handed the chunk on by then. The check now remembers such deletions (`a-giver-sleeps-on-its-receipts`).
- **1641013867.** Rot hit a shelf. A live peer then starts over, and the simulator called that a crash. It now starts the peer again (`a-shelf-rots`).
- **Harsh seed 750772418,** from an earlier sweep. Views waited when the order was given, and the restart that freed them rightly had it dropped. The simulator gave a failed order again only if the scenario had an operator, though the checker counted it as given. It now always does (`a-restart-overtakes-the-order`). That was undone, and [the product mended](../bugs/backups/a-restart-overtook-the-order.md).

With the fixes, harsh seeds 1642100000..1642102000 and orders 1643100000..1643100400 all passed.
