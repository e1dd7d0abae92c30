# Chunks were withheld after 1,024 takedowns

**How it showed.** After 1,100 unrelated takedowns, a new chunk in a refilled slot got 503 once one holder was lost, though two running holders had it.
In seed 91002419, 233 of 1,870 acknowledged chunks could not be read with every peer up. The simulator asked the product whether it was withholding, and excused that.

**Cause.** Views forgot all but the last 1,024 takedowns. A holder that might have missed one could not tell it from an innocent chunk, so it had to break promise 2 or promise 8.

| Option | |
|---|---|
| Trust a body that was stored since | A writer may store the very chunk that was taken down, on two new holders |
| Refuse the takedown that would make views forget | No file of over a gigabyte could be taken down |
| A log beside the view, fetched from any peer | The same bytes on every peer, and a second store and protocol for them. It would spare only native clients |
| **Views list them all** | A peer that has a view has every takedown in it, so there is nothing to doubt |

**Fix.** Rules 3 refuse to forget. The list is a `Tally`: sorted pages that views share, with a digest that is a sum, so a takedown costs one page's copy.
[A large view is fetched in parts](../views/view-outgrew-a-frame.md).

Older views have forgotten some. A holder that would have served a slot under the old rule has all its takedowns, and has them listed again (`Edit::Recall`).
The old doubt lasts for each slot until then. If no holder of a slot can be sure at the upgrade, the knowledge may really be gone, and the slot waits as it did.

**Tests.** `withheld-beside-one-wiped-disk.toml`, with the excuse removed; `view`'s `deletions` tests; the `rules-2` sample in `formats.rs`.
About one seed in 15 begins under rules 2 and is upgraded. Those catch `holder-forgets-missed-takedowns`, which is planted again.

**Cost.** About 36 bytes for each takedown in a snapshot, and 40 to 80 in memory, for good. A start looks at each once.

**Wrong guess.** That restarting a holder just after its return would catch that planted bug. It did in 1 run of 32, since the holder compares its slots within a round trip.
Cutting it off at the moment that it learns what it missed caught it in 11.
