# Replacing holders that can't write, and taking back those that return

## The problem

At `19a02d8` only a peer that was down could lose its slots. With one ext4 volume of six aborted, a third of the chunks stayed on two copies
for good. A move also waited for every next holder, so one full disk beside one dead peer stopped the roles of the slots that they shared.
A returning peer settled on a timer, whatever it had. All three came from faults on real file systems; no sweep had drawn a disk that stayed bad.

## Where the disk's condition goes

`Member` is stored and hashed, so it can't gain a field. The condition is kept beside it: it follows the snapshot, and enters the digest, only
for members that have said something. Views of rules 1 keep their bytes and digests. The new edits need rules 2, so an older build names the cause.

`Edit::Evict` sets the same `out` as an absence does, and `Settle` clears it. The target, the stand-ins and the doubling probation then apply unchanged.

## Which peers have room

None of the other options was built.

| Option | Why not |
|---|---|
| Move to any sound peer | In a nearly full fabric each eviction fills the next disk |
| Every peer reports to the proposer | Asks are repeated until a view meets them, which is 1,000 messages a second at 4,000 peers |
| Halve a full peer's share until it fits | It keeps small disks in use, but each halving takes a grace time and a compaction, and writes fail in between |
| **A peer that is over half full puts its capacity and slot size in the view** | Chosen. Hashing makes slots alike, so one division gives the slots that fit. A roomy fabric says nothing |

The price is that a disk too small for its share stays nearly empty until its weight is lowered.

## Ending a move without a bad disk

What a slot acknowledged is on two of its holders, and a move removes one. So with the incoming holder it is on two of the next three, whatever
those that stay can write. That fails with two next holders, since levelling then takes either one's word, and for what a missing holder brings back. Both still wait.

The first worry was a chunk whose copies are on the holder that is down and on the bad disk, unreadable. Waiting for the bad disk's word had covered that.
It is still covered: a holder that has lost a body does not say "I lack it" while a fellow is down, so the others can't give the name up, and never become ready.

## The survivor of two

A survivor that was level while every quorum needed it has everything, so the refill could simply leave the slot complete. But the two old holders would then
drop their data while one disk has the only copy, and a crash of the survivor would leave nobody to level from. So the slot is still marked incomplete,
and the survivor speaks only after the move that takes one holder back. Speaking after that move also closes a race: rot that the copying uncovers is known by then.

If both went down together and one returns in the same process, it and the survivor have everything as well. That case still waits, because a peer forgets its standing in a slot that it leaves.

## Results

These are from `eac64eb` or just before it, on a busy machine.

| Case | Result |
|---|---|
| Live: one ext4 volume of six aborts under load | It holds no slot after 100 s, all 600 chunks have three copies, and none of 15,157 calls failed |
| Live: two disks of six have 30 MiB, and 96 MiB are written | Both are out and empty after 60 s. None of 100 more writes is refused |
| Live: three disks fill, and three roomy peers join | 30 of 30 writes succeed after 60 s |
| Simulated: the owner of a busy 100 MB role comes back wiped, at 10 Mbit/s | It settles after 83 s, and the handback takes 0.13 s. On a timer it is named after 20 s, and the role changes generation again and again |

## What the sweep found

| Seen | Cause |
|---|---|
| A move never ended | A peer that was catching up and already level skipped the step that says that it is ready |
| A move off a dead disk never ended | It had the only body of a write that was never acknowledged, and could say neither "here" nor "I lack it". A search now passes over one failing holder if both others are sure that they never had the chunk |
| An acknowledged chunk was lost, in 1 of about 14,000 seeds | The first form of that rule. A holder that had been rolled back began its search before the view called the other failing, and so counted as sure. A disk's condition is no part of the epoch, so all answers must now come from one view |
| A sound disk stayed out | The chunk store remembered its last failed write, and with no slots it never wrote again. It now makes trial writes |

## The rules in detail

- An incomplete slot waits for its old holders. A holder of such a slot that is replaced while down is waited for too. Holders that return are taken back even while over a third of the roster is down.
- One of the two is enough if the survivor is known to have had everything: it caught up with the second holder after the first went down, had every chunk's bytes, and has not restarted, skipped a view or found rot since.
