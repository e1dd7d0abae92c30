# False alarms of the checkers

| Alarm | The check now |
|---|---|
| 8074024: `healthy` beside a dead disk that was only the incoming holder of a move | Counts holders only. The disk must still be named. |
| 91503364: a write was acknowledged with one copy | Accepts the answer of a holder that was declared lost afterwards and has since dropped the slot. Its answer is still checked against its synced bytes. |
| A joiner was demanded though one of three members had a dead disk | Counts the members that can vote. |
| A run ended while a peer was still stopping, so views had not converged | Waits for the restart. A stop that takes 60 s fails. |
| A third holder was demanded among three peers, one of which had a dead disk | Counts the members whose disks are not failing. Another check sees to it that the view has those right. |
| `healthy` was demanded beside a dead disk, since a joiner made up the number of running members | Counts members only. |
| 7091575: a message was "missing" among 278 peers that saturate eight cores | It was still in the outbox. Over 60 peers on one machine draw at most ten times the cost. |
| 11372: 644 chunks could not be read back over a lossy TCP line that carried 90 kB a second | Each refusal for a full line had let one more read begin, so all waited at once and gave up after 25 s. Such a read now waits its turn. It fails once nothing has been read for 55 s. |
| 5430: a machine was taken for dead behind a queue of 200 ms | Is the same. The model gave probers the round trip of an empty line, where a kernel gives the smoothed time that probes take. It now does that too. `probes-behind-a-full-queue.toml` failed in 41 of 200 seeds, and now in none. |
| An incomplete slot had to recover unaided, though a holder had died with the only bodies of some chunks | Sees whether a member wants a chunk that is not deleted, that no peer in reach holds, and that is on the disk of a member that is gone, unless that disk was damaged. A review found that the first version took the member's word for it. Only then may the operator give the order, after which the slot must recover. |

The first, second and fourth are in `scenarios/regressions`.
