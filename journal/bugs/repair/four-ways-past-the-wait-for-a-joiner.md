# Four ways past the wait for a joiner

A sole holder's second copies may be with a joiner whose move was cancelled. When the holder is lost, its slots [wait for that joiner](../../reviews/breaking-handovers-and-losses.md).
[A review](../../reviews/outside-check-of-e96d2df3.md) suspected that a second refill ends the wait. It did, and reading `7b7cdc82` and `e96d2df3` for their other assumptions gave three more schedules.
In the model check, each of the four called an acknowledged chunk absent.

| Assumption | Schedule | Mend |
|---|---|---|
| A slot is refilled once | The joiner goes down, a new holder is lost too, and the second refill overwrites the version of the first | Each slot keeps the version of its sole holder's refill, until a move completes it |
| An incoming holder is heard in the slot's own round | The joiner comes in again after the refill, and goes down before it answers | The slot waits for it, as a sole holder did |
| A peer goes out of reach by going down | The joiner's disk begins to fail after the refill | The slot waits for it |
| To hear an incoming holder is to have its data | It gives names and goes down, and its move is cancelled. No member has the bodies, so the names are given up | It counts only once the bodies are here too |

## Options for the first

These were argued and not built.

- Not overwriting `refilled` needs no new field. But that version also says whether a missing holder has kept its disk, so one that was wiped between the refills could never be taken back.
- Counting the second refill as a sole holder's would list every absent peer as missing, which holds a refill up once there are over three.

The version for each slot replaces one for the whole fabric, so a sole holder's refill no longer makes other refilled slots wait. Snapshots of rules 4, which no release has written, change with it.

## What it costs

While no holder can vouch for such a slot, its roles wait for the incoming holder's bodies.
A slot that is refilled onto its target makes no move, and so keeps its version until the roster changes.

## Deleted segments

`dac26259` was checked too, by deleting a chunk's segment on every holder and cutting the next start short, in 16 ways. All eight after an orderly stop held.
After a kill, the chunk read as absent in the four in which a holder ended at once, or had started alone. By reading, a start notes what it misses only when it is admitted, and by then it has replaced the boot record that says so.
An empty file for each segment, which came soon after, mends that: all 16 now hold.
