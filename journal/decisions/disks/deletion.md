# How data ends

## The problem

Nothing could be deleted, so every disk filled in time. Repair merges by union, so a holder that simply forgot a chunk would get it back,
and a tombstone for a hash could overtake a later write of the same bytes. Whatever deletes must be a fact that only grows.

## The design

What a holder knows of a chunk is one value: a set of pins, *permanent*, or *taken down*, in that order. Holders merge it by taking the larger, and digests cover it.
So each pair of a chunk and a pin behaves like a chunk of its own, and the argument for promise 2 carries over unchanged. A holder that frees a chunk
while it has missed a newer pin is only a holder that missed a write. It still waits until it is trusted and has levelled, since that saves fetching the body again.

| Question | Options | Chosen because |
|---|---|---|
| Where a drop is recorded | A role; a tombstone on each holder; **the view** | Every holder needs it, and an old disk already gets the newest view. The view lists the live pins and the last id, so 10,000 dropped pins add two bytes. The price is a view for each pin, and a limit of 4,096. |
| Where a takedown is recorded | The view, at 32 bytes each for ever; the holders alone, which caches never hear from; **both** | The view lists the last 1,024 for caches. The holders keep them all, and level them as they do pins. |
| A second pin | Write the body again; **a record with no body** | Levelling would otherwise wait for bodies, and could not go on with a full disk. Each record lists all the name's pins, so a name needs two segments at most. |
| Pins in the index | An entry for each pair; **4 bytes that name a shared set** | A chunk in eight releases would take eight entries. Sets are few, unless each chunk has pins of its own choosing. |
| Pins on disk | Format 2 and a migration; **after the list, in the same block** | A block of permanent chunks is byte for byte format 1, and one checksum covers a body's name and its pins. |
| Drop by name or by id | **By id** | A repeated request would otherwise drop the next pin of that name. |

Only the bold options were built. The others were rejected by argument, not by measurement.

## What the tests found

The store's seeded crash test found two ways to lose a pinned chunk. Both were in the last batch of a segment, which a start can't know to be synced.

- Seed 451: the body's own pin was dropped, so the start discarded it before it had read the live pin in another segment's last batch.
- Seed 8118: two last batches had the same pin, one of them after a failed sync. The start kept that one and removed the other.

Then 30,000 seeds passed. The sweep found these:

- A write that landed just after its slot had moved away stayed until the next restart.
- A takedown left bytes in a torn write, in a segment that was being sealed, and in a role's log. The last [now forces a checkpoint](../../bugs/deletion/takedown-left-bytes.md).
- Three publishers made views so fast that one member was always behind, and housekeeping waited for it for 30 s.

## Getting space back

Compaction began at half dead and copied 16 MiB/s, so dropping a fifth of the data freed nothing. A threshold of an eighth still left
two of three peers short after a drop of 14%. A quiet peer now compacts at a sixteenth. That may copy 15 bytes to free one, so a busy peer keeps the old rule.

`bench/reclaim.py` with 600 MB of 1 MiB chunks on each of three peers, which shared one virtual disk. The dev profile, one run each, at a load average of 50 to 250 on 32 cores.
The time runs from the drop until 85% of its bytes are back.

| Dropped, evenly spread | All | A half | A fifth | A tenth |
|---|---|---|---|---|
| MB/s on each peer | 1,750 to 2,060 | 220 to 231 | 45 to 49 | 20 to 21 |

Below a tenth the rate falls under 20 MB/s, and below a sixteenth nothing comes back. Punching holes in segments would free any share without a copy, but
the disk port only appends, and the recovery of a torn file rests on that.

The index went from 47.5 to 53.3 resident bytes a chunk at a million chunks. It first read 66.8, because a start grew its lists of names by doubling.

## Takedowns that no view lists

This was the design under rules 2. [Views now keep every takedown](../../bugs/deletion/chunks-withheld-after-takedowns.md).

A holder that had missed more than 1,024 takedowns served those chunks until it had levelled, and a cache kept what it got then.

| Option | |
|---|---|
| Every view lists them all | A terabyte taken down adds 10 MB or more to every view, for good |
| Every peer keeps a log of them all | A new store and a new protocol, though levelling carries them already |
| After every start, serve nothing until level | One large takedown would make every later restart cost reads |
| **The journal notes how many the segments heed** | An old disk has an old count. Only a holder whose count is below the view's list waits |

Three more gaps came out of the argument. A peer that has yet to get the new view does not know that it is behind, so a read carries the caller's count.
A holder whose record failed refuses from memory, and tries again. And views may forget a takedown before its holders have it, so the caller orders it again after they do.

The sweep then found the price, in 2 of 600 seeds: two holders lose power in the middle of takedowns, and the third never returns. Neither can tell that from an old disk,
so they refuse reads until the third is declared lost, as they do for roles. Serving once any two had compared would keep those reads, and let one old disk undo a takedown.

## Known limits

- Pins were not tried among 4,000 peers, where each view costs the most.

## The rules in detail

A segment with nothing left in it is removed at once. Others are copied forward:

| The peer | Compacts a segment that is | Copies at most |
|---|---|---|
| Has had a chunk request in the last second | Half dead, or an eighth on a full disk | 16 MiB/s |
| Has had none | A sixteenth dead | 512 MiB/s |

- So up to a sixteenth of a quiet peer's segments stays dead. Slots that move away are freed in the same way.
