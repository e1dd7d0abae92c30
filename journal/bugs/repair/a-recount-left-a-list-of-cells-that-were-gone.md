# A recount left a list of cells that were gone

A peer panicked in `split_cells` in `sim --drawn 9709037` on `f9a35029`, [8 s after it mended its index](../../reviews/changed-tests-since-8bcc9870.md#a-peer-panics-after-its-index-is-counted-again).

A recount copies the cells' bounds as it begins, while the old cells go on being split. `Counts::adopt` put the earlier bounds back but kept `large_cells`. That could name a cell which was gone, and miss one which was large again.

`adopt` now lists the large cells anew from the tally that it takes. Skipping missing cells in `split_cells` would have ended the panic, but left a large cell whole until its next change.

The rest of `Counts` was read for the same fault. The segments' names and live bytes are replaced, `filled` is checked against the tally as it is polled, and the lists of dead names do not come from the tally.

The test `the_cells_to_split_are_those_of_the_adopted_recount` panics without the mend. With it, the seed passes.
