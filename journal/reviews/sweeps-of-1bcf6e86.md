# The sweeps of `1bcf6e86`

Nobody had run these seeds before. No run lost an acknowledged write or gave a wrong answer. The seeds replay only on that commit.

| Sweep | Seeds | Failed |
|---|---|---|
| `selvedge sweep` | 1741000000..1741020000 | 1 |
| An independent test's harsh schedules | 1742000000..1742020000 | 2 |
| Its orders that give nothing up | 1743000000..1743002000 | 0 |

The same sweeps of [`3d6cbb52`](sweeps-of-3d6cbb52.md) failed 11, 6 and 0.

| Seed | Cause | Now |
|---|---|---|
| 1742011629 | [A late report undid a newer one](a-late-report-undid-a-newer-one.md) | Fixed |
| 1742003916 | A peer had rebooted before a `declare-lost`, but could not read its disk, and was [admitted after the order](../bugs/repair/an-order-came-before-the-detector.md#what-is-left) | Open, and a known issue with its test |
| 1741015284 | A full peer was the last of its site that was not drained. It keeps such slots [for 10 minutes](../bugs/deletion/one-host-had-the-only-copies.md), and the audit gave up after 6 | The audit waits those 10 minutes, if the move would bring copies together. It then demands the move, which comes at 602 s (`a-full-peer-is-the-last-of-its-site`) |

## The wait for a dead disk

No seed met the [refilled slot that waits for a dead disk](../bugs/repair/dead-disks-cannot-list-names.md#if-nobody-has-caught-up-since-the-refill), and it stays open. Where that disk is the survivor's, the wait is needed.
For a stand-in's, the survivor could tell its fellows which missing holders have acknowledged nothing since the refill, as it knows that already. That was not built. It would be one more way to call a chunk absent, and would end only half of the wait.
