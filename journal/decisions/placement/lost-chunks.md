# A chunk with no good copy was forgotten

**How it showed.** Four bytes of one chunk were changed on all three disks. Reads gave 404, and every peer said `healthy`.

**Cause.** A holder that wants a body is ready for no move, so it must be able to give a name up. "Nobody has it" gave it up, whether or not anybody ever had.

**Options.** Only the last was built; the others were argued from the source.

| Option | Why not |
|---|---|
| Keep the name wanted | The slot never moves again, and a refilled one runs no role |
| Keep it in the index as lost, unless a quorum is sure that it never had it | After a power cut nobody is sure, so each torn write would be a loss. Giving up is not recorded, so a restart would undo an acceptance |
| List it in the view, and then give it up as before | Chosen. Restarts, moves, compaction and refills need no code for it, and health reads the view |

**The rule.** A search that finds no body reports a loss if any holder knows that it once held the body, no quorum is sure that it never had it, and no `declare-lost` covers it. That knowledge travels in the answers, so the holder that gives up first can't hide it from the others.

**What the first design missed.**

- Compaction wrote a bad body's name as merely wanted, so a restart while the third holder was away forgot the evidence. Such a record now has an empty body, which needs no new format.
- Rot in the last batch looks like a torn write. The stop or boot record says how far that batch was durable. After a power cut nothing does, and that limit stays.
- A restart makes a bad body seem held. So a holder reads and checks a body before it says that it has it again, and a majority must say so.
- Erasing the bad bytes at once would make one wrong read permanent in a fabric of one. They are erased when the loss leaves the list.

**Cost.** About 40 bytes of each view for a lost chunk, up to 32,768. Past that, only slots are listed, which then deny nothing. A write that reached one disk, was never acknowledged and then rotted is listed too, unless the other holders are sure. They can't tell it from an acknowledged one whose second holder was rolled back. `unfinished-write-that-nobody-is-sure-of` showed that, and the simulator's operator now accepts such losses, and no others.

**Tests.** `wire/lost_chunks.rs` in `peer`, `lost_chunks.rs` in `view`, and one in the gateway's `deletion.rs`.
