# A leaver skipped the only copy

An independent test of the store found this. A chunk was listed as lost, and a dead former holder had its only good copy. That peer returned with read errors, went on without the segment after two minutes, and was removed. In another run an unrelated takedown deleted the segment, which could be read again by then.

A start asked only the fellows of the slots that named it. With none, it asked nobody.

An unread file is now a leftover of every slot:

- The start asks every member whether it lacks anything, and skips the file only if `need_of_slots` would let a dead peer be removed, or if it is declared lost.
- Rot may be found later. So while any loss is listed, a peer with a skipped segment does not say that it has handed over, and no takedown deletes that segment while a chunk is named as lost.

The costs: such a start sends each member a question every 5 s, and waits until listed losses are mended or accepted. A takedown's bytes may stay in a skipped file for as long. A running peer does not read the file again, so it takes a restart to get the chunk from there.

The tests are in `wire/unread_files.rs`.

## An old word at a new proposer

[An earlier entry](../orders/removal-shut-out-an-only-copy.md) argued that a leaver's "handed over" from before it held slots again counts at a new proposer, and `nor_does_it_at_a_new_proposer` showed it. A planner now believes no word from before a view that it did not see, and the leaver repeats its word in each view. To record debts in the view would need new rules for the same result.
