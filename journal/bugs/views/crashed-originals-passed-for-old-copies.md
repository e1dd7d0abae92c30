# Crashed originals passed for old copies of their clones

**How it showed.** Running peers were copied, wrote on with no view, and crashed. The clones then started at their addresses. An original that started among them was admitted as an old folder. Its role logs gave way to the clones' later generations, its chunks were mixed with theirs, and nothing was reported. [Cold starts](../../decisions/views/naming-cold-starts.md) could not show it, since there is only one chain of views.

**What differs.** An old copy is a part of the folder that took its place. Such an original goes further than that folder did when it started.

**The mend.** A doubted start that follows a process which a cold start has ended, lists its folder's *reach* in a view: the role journal's last batch, and the end of its segments. It takes up no slot before that. A folder of the ended process that goes further refuses the view, keeps its own and its data, and tells the others. Both sides report a fork.
It costs one more view after a power cut, which all peers share, and about 40 bytes of view for each peer. An orderly restart and a crash with a boot record pay nothing.

| Option | Why not |
|---|---|
| Refuse every folder that another has followed across a cold start | A true old copy from before a power cut would stay out, and the sweeps draw those |
| Compare role logs as the folder catches up | Logs are trimmed, so the others can't tell whether a record was ever theirs. It says nothing of chunks |
| Put the reach in the request for admission | Every rebooted peer would stay down until it had read its data, and one with a dead disk for ever |
| List it later, and serve meanwhile | After a crash in between, the next start would list too much |
| Count seconds in the journal of views | Idle disks would be written, and the last second would stay open |

**A wrong guess.** The first version took the end of the segments once the store was open. In its tests the original joined and the old copy was refused. Each start writes the last batch again in a new segment, so both ended in segment 2, at the size of that batch. Now the end is taken as found, and kept in the folder until a start takes up the slots. Otherwise a clone that had been started twice would look longer than its original.

**A second wrong guess, which an independent check found.** At first blank starts listed their reach too. After a power cut, a peer that started once on an empty folder then shut its true folder out for good, though its slots were only waiting for that. With two such peers, the `declare-lost` that `status` asked for lost 9 of 40 chunks while every disk was intact.
A blank folder's answers count as silence, so no slot can go on from it unnoticed, and it is now no successor, [until an order names its peer](blank-clones-let-their-originals-in.md).

**A member keeps eight.** A folder from before all of them is refused too, since it might be such an original. It can be emptied.

## Folders that are still admitted

| The folder | Why it loses nothing |
|---|---|
| Goes no further than its successor did | That one had every byte of it |
| Had a successor that took up no slot | As the next row |
| Was never cloned | Its slots had two doubted holders, which serve no role and deny no chunk until the third has answered. They take what it brings, as after any power cut |

The last can't be told from an ordinary return. Take a run with no clones, in which the same requests reach only this peer before the power fails. Every disk that is present has the same bytes, and the peer must be admitted. What only absent originals acknowledged is then hidden as by [two unseen rollbacks](../repair/two-unseen-rollbacks.md), stays on their disks, and is reported when one of them starts. If an operator has declared the peer lost meanwhile, that order gave its data up.

## A loss of power between two syncs

An independent test of the promises showed this on real processes. The first start noted the end at the same moment as it wrote the last batch again. A clone that lost power between those two syncs looked longer than it was, and hid an original whose only later writes were chunks.
Now no segment is written until the note is durable, or the journal of views has failed. After a reboot the store opens one sync later, beside the votes for the admission. No request pays anything.
To have the rewritten batch name the end that it follows would cost no sync, but changes the segments' format.

`forks.rs` has the tests.
