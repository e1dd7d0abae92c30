# The sweeps of `3687dd8d`

In a release build, no seed failed.

| Sweep | Seeds | Runs | Goal |
|---|---|---|---|
| `selvedge sweep` | 2000000..2002800 | 2,800 | 100,000 |
| Small fabrics under many overlapping faults, with one victim | 2000000..2002800 | 2,800 | 20,000 |
| Orders that give nothing up, among faults that pass | 2000000..2003000 | 3,000 | 3,000 |

Scripts outside the project draw the last two, and run them with `selvedge sim`.

The first count is too small to show a gain. [The sweep before](sweep-of-fdccb5da.md) failed one seed in 2,000, and at that rate 2,800 seeds all pass one time in four.

**Not attacked.** A second reader found no fault in the walk and the commit of [the catalog's audit](the-catalog-asks.md), but built no schedule against it. A takedown or a loss between a chunk's confirmation and the commit's last step is the first to try. This check did not read or aim at remade shelves, `declare-lost` of a running holder, the loss that counts once, or bad sectors listed as lost.
