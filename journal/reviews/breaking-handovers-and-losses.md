# Breaking the handover and the list of lost chunks

An independent check of [handing over](../decisions/placement/handing-over-before-deleting.md), [lost chunks](../decisions/placement/lost-chunks.md) and the idle disk's probe. Each rule was read for what it assumes, and a schedule was built against that.

## What broke

| Assumption | Schedule | Mend |
|---|---|---|
| A holder that seems to have a body has it | Every holder's copy rots and the loss is listed. The holders restart, so the bad bodies seem held. A replaced peer returns with a good copy, gets receipts and deletes it | A leftover stays while views list its chunk as lost |
| Only a sound disk is worth fetching from | A peer with the only copy fails its syncs, but reads. The chunk read as absent, and the leftover stayed for good | Holders fetch from any giver that is up. They still wait only for sound ones |
| A slot with no survivor need not wait for peers that are down | A sole holder is lost while the joiner with the second copy is down | The refill lists the peers that are away as missing. The new holders wait for any that go down after it |
| The proposer stays | It changes while a leaver with leftovers is down | A new planner gives such a leaver the grace time |
| A doubted holder remembers something | The joiner goes down after a sole holder's refill, and a new holder restarts while it is still empty. A chunk read as absent | After a refill, a doubted copy vouches only once a disk records that it caught up since. Each holder writes that record |
| A leaver that goes down early has nothing | It goes down before, or within 3 s of, losing its last slot | A leaver that ran after the order gets the grace time. By then a quorum has all that its finished moves covered. Beside a sole holder or a refill that is not known, so it stays until it returns or is declared lost |
| 32,768 names bound the list | 2,000 chunks under 1,000 pins each. The bound was in truth 32,768 times 4,096 pins | Pins count too. A takedown no longer walks the list, and the disk's reserve covers it |
| A last batch may be torn | An idle store's last write rots on every holder, and the power is cut days later | After 10 quiet seconds the role journal notes how far the segment is durable |

Options that were argued and not built:

- Reading each body before its receipt would cover rot that nobody has found. It would read a returning peer's whole disk three times over.
- A flag in the view for the joiner whose move was cancelled would be exact, but nothing says when to clear it.
- An empty batch after the last one would prove it. It counts as dead space, so a small segment would be compacted and sealed for ever.

## What held

- 1,000 drawn storms of restarts, power cuts, drains, cuts, full disks and one wiped disk, around a chunk that had rotted everywhere. None called it absent. The test keeps 16.
- 40,000 chunks lost at once: 32,768 named, three slots flagged, a view of 1.2 MB, no 404. After `accept-loss --all` and a power cut the fabric stayed healthy.
- `lost-chunks`, `accept-loss` and storing again, on one live peer and on three, across restarts.
- The probe, on three live peers: eight pauses of 0.3 to 6 s, and 3 GB of synced writes beside them. None logged a stalled or failing disk.
- By reading only: a handover can't undo a drop, a takedown, a deleted role or a fence, and a stopping peer can't answer that it has no leftovers.

## Sweeps

Before these mends, 6,000 harsh seeds and 3,000 of orders lost nothing and gave no wrong answer. Eight failed otherwise. After them, 4,000 harsh seeds, 3,000 of orders and 1,500 of `sweep` had one such failure.

- Six harsh seeds listed losses of writes that were never acknowledged: one disk rotted or lost files, and another holder rebooted. That can't be told from an acknowledged write whose second holder was rolled back, so the alarm stays. The simulated operator accepts only such losses, now also when the damaged disk has been repaired since.
- Three seeds of orders waited for a peer whose `declare-lost` no view had carried, since a holder restarted meanwhile. That is the rule. The simulated operator now repeats such an order.

Of 300 drawn scenarios in which a growing fabric's founder is declared lost while a joiner is away, 34 lost acknowledged data before the mend, and none after.

## What stays

- Segments that are deleted on every holder after a power cut leave no evidence. See below.
- A bad sector on every holder gives 503 and `missing_bodies`, and is not listed.
- A peer that is removed while it is down, or fails within 3 s of the order while it has slots, gets no grace time. The two can't be told apart, and a dead peer must be removable. The second still stays while a slot may need it.
- No view says that a refill replaced a sole holder, or when a removal was ordered. So any refill makes a leaver that went down wait for `declare-lost`, and a new proposer treats every leaver that is down as having run after the order.

## Segments that vanish on every holder

Files that were deleted while all holders were off took the names with them. Each start warned and fell into doubt, three doubted copies agreed, and the chunks gave 404 under `healthy`. This was first left open, in the belief that any flag would make every restore a loss. But a backup agrees with its own stop list, and its mark sets the boot record aside.

A start now calls its slots *bereft* if it misses a segment that the stop list has, or one that the boot record has while the journal is the recorded one, or the end of the last segment that the journal noted. The journal keeps that until the slot has caught up. If all holders say so, none becomes trusted until a view has listed the slot for unnamed losses, in a new epoch.

Options that were argued and not built:

- Counting such a disk as blank needs no new edit. But one of them beside two rebooted holders would stop the slot, roles too, though nothing is lost.
- Flagging at two holders of three would cover a write that the third had missed. It would nearly always be a false alarm.
- Any torn segment before the noted one is no evidence: two ordinary power cuts can leave that. Nor is a noted segment that is gone, since compaction removes those.
- Listing the live segments in the journal would outlast a power cut. Every removal would then wait for a sync of the journal.

A segment mixes slots, so the flag can cover a slot that lost nothing, or whose holders each lost other chunks. No disk can tell.

## The changed tests

| Test | Verdict |
|---|---|
| Late writes are leftovers; a want is dropped once a view lists it | Stricter |
| The model check leaves out probes, and decides sightings | As strict: it makes no view of a stall |
| The simulated operator accepts losses | As strict: one acknowledged chunk on the list still fails the run |
| An idle peer finds its disk dead | Stricter in time, and covers a hung disk. It no longer covers a disk that fails only the reads of chunks, which one probed file can't show |
| Two of 40 harsh families are new | No check is weaker; their seeds draw other faults |

## The wait after a refill was too wide

After any refill, a slot waited for every peer that went down later, though only a sole holder's refill can leave a copy with an unknown peer.
`three-missing-holders-return.toml` then left a role without an owner on 5 seeds of 48, beside a stranger that was cut off for good; `ef8cb30d` failed on none.
Views now note the last refill of a sole holder's slot, and only refills up to that one wait so. Inferring it from the length of the list of missing holders was dropped, since that list also has the absent joiners.
