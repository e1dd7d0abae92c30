# A chunk was acknowledged after its takedown

**How it showed.** A sweep of small fabrics under overlapping faults failed with "it acknowledged chunk 43e36bfb797d, which is not in its synced bytes".
A role's write was stored, and its answer waited for the fence to reach a failing journal. The chunk was taken down and erased meanwhile, and `Stored` then went out.

**Cause.** The answer was made when the body was synced, and only its epoch was checked when it left. Nothing was lost, since the write overlapped the takedown, but the holder said what it knew to be false.

**Fix.** A holder judges an answer about a chunk as it leaves, whichever file it has waited for.

| Meanwhile | The writer gets |
|---|---|
| The chunk was taken down, or its pin dropped | That refusal |
| The body went bad or was forgotten | `Deposed`, and writes again |
| The slot moved, or the holder was given up | Nothing for a fenced write, as before: both begin an epoch |

A read that waited for the disk is also refused if the view has listed its takedown since. Before, only the takedown's own record on that disk stopped it.

The other frames that wait for the journal needed nothing. Those about roles name their epoch, and a seal or a log's end only grows within one.
A receipt for a chunk that is deleted meanwhile is owed to nobody, and a holder reports a body that goes bad itself.

**Tests.** `peer`'s `wire/late_answers.rs`, and the scenario `taken-down-while-its-acknowledgement-waits`.

**Cost.** Two look-ups for each write, and one for each read. A write that overlaps a drop or a takedown is more often told that its chunk is gone.
