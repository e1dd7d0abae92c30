# A folder forgot who it was

An independent test of membership found four bugs on real processes. In three, a start guessed its past from the journal of views alone.

| How it showed | The cause |
|---|---|
| A folder of an abandoned history, with one bad bit, joined with its data. Ten of ten roles lost an acknowledged call, under `healthy` | The damaged journal ended before the first admission, so the folder passed for one that had only borrowed views, and gave its history up |
| After eight power cuts and one bad bit, a peer's only folder stayed out as a fork | Damage cleared the list of starts, so the folder passed for another |
| Two peers of three, killed just after an admission, waited for the dead third | The boot record named the new process at once, and the journal's last view still listed the old one |
| `take-over --accept-data-loss` beside two empty peers never ended | It waived only the votes of the absent, and hid any `declare-lost` |

**The fix.** The core keeps the history and the last admitted start in the name of an empty file too, and one pure function judges a folder from what both records say. A note of the history had been the live adapter's, so no simulation had ever run with one.
A damaged journal now costs the votes, and leaves the data doubted. A boot record names the first start of its unbroken line, and vouches for the votes of all since. A take-over waives blank votes until its skip.

**The cost.** Each admission makes one empty file and removes another. Slots wait for that sync only if the history is new to the folder. A journal that was mended after damage has a record which earlier releases refuse.

**What failed.**

- The first version listed the marks and the data files at every start. Three more operations made views miss their limits on disks that take ten seconds. The mark now comes with the journal's own listing, and the data is listed only if that journal is not whole.
- It also held the journal's records back until those listings had ended. By then the journal had written its last batch again, in a folder that was about to be refused.
- The mark was first to vouch for the data whenever it named the listed start. But old files that are put back beside a newer mark would then pass for the listed folder. It speaks only in place of a damaged journal, which then records that.

**What is left.** A folder that has lost both records counts as of a founding that drew no id, as it did before, and so stays out of any other. To let it in would bring the first bug back.
Seeds 402, 3419 and 3518 met that once the mark was among the simulator's files. Its `lose_files` first spared the mark, which [a review](../../reviews/folders-and-orders-were-tried.md) undid.
Such a peer named a history that it never had, and gave no advice. Its `status` now asks for an empty folder, and the simulated operator gives it one.

**Tests.** `verdict.rs` tries every combination of facts. `wire/folders.rs` damages each part of the journal, and catches the planted `folder-forgets-its-history`. `a_take_over_ends_though_most_of_its_party_are_on_empty_folders` has the fourth.
