# An edited record passed for another of its list

An old build removed the head of a list and edited the next record, which then looked like the removed one and got its newer field. A record that left a list with all its known values changed lost its own.
An independent tester on live peers found both. A test of the fix found that two records which trade their values passed for reordered, and traded their fields.

Elements are paired by their contents, and a list's trial altered them all together. [Twins](lookalikes-kept-their-order.md) were looked for only in the new list.
A list that has lost elements or changed their order is now also tried with some of them spared. If one was edited to look like an altered one, an element comes out that the list no longer had, and the turn waits.
Any two elements are tried apart if those runs write at most 64 KiB. Otherwise one run spares the removed ones.

A move was recognised by one value in common. For a record that leaves a list, the same known fields are now enough.

Tests: `trials.rs` in the engine's tests. Cost, only on a build that lacks some fields: up to 2 log2(n) more runs of such a turn. A turn that removes a record from a list waits if it also writes an unrelated new one of that type.
An independent tester measured that cost. Of 1,500 turns that edit and remove no record, 136 are now refused, where 116 were. A method of 300 ms that pops a list of 100 takes 5.1 s, where it took 0.8.

## What stayed open

These were [mended later](an-old-build-guessed-which-record-was-which.md), as far as they can be.

- Records that trade values in a large value. Trying all apart would take some 20 runs for each removal from a long queue, and waiting would stop every such queue after a rollback.
- A record that leaves a map or a field with all its values changed. Refusing it by its type would refuse `remove` and then `insert`, which the manual advises.
- A trial in which the method takes another branch shows nothing, and the turn is then taken.
