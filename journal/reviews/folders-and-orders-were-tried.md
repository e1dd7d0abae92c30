# Folders and orders were tried

An independent test of `a03ba5aa`, `c20b7047` and `7b9f6025`, on real processes. It lost no write, except by an order that named a peer whose volume was only late.

## Changed tests

| Change | Verdict |
|---|---|
| `true_folders_join_after_a_power_cut_and_a_start_on_empty_ones` | Stricter. The empty starts must stay out, and the same values must come back with no order |
| The simulator's `outlook` drops a peer that is held back | Needed, since such a peer may wait for an order. But views keep that cause until they admit a start, so it also excused a peer that was back on its own folder. Now the peer must have lost its disk too |
| `lose_files` spared the mark | Narrower, and undone. No seed could lose the mark, beside a whole journal or under a running peer. And data without any views, which had to recover before, could no longer occur |

The simulator used to let data without views join, which no real peer did. It must stay out, so the peer now says what to do, and the simulated operator does it: only if a fault took the mark, the mark is still missing, and `status` asks.
The fabric must then recover as before. `a_fabric_recovers_from_a_folder_that_has_lost_its_views_and_its_mark` needs that in 10 of its 24 seeds. Seeds 402, 3419 and 3518 pass in that way on the code where they failed. Other changes have since moved the first two off that case.

## What was tried

| Case | Result |
|---|---|
| One to all volumes late after a power cut, among three and five peers, with a holder that lagged, past the grace time, or across more cuts | Whole, with no order |
| An order for a dead or wiped peer beside a late volume | Whole. Beside a dead one it can take further orders, which `status` names |
| Orders for two late volumes, against what `status` says | 11 of 149 calls and 17 of 200 chunks are lost, as before. The order itself does not mention the empty folder |
| A wipe after a reboot, a stop, a kill or a power cut that the others have caught up from | Refills unattended |
| Two wipes at once | Two orders, where the last release took one |
| Two late volumes that are mounted in turn after a kill, or mount points that have served before | [Slots wait for orders](../bugs/orders/an-order-gave-up-late-volumes.md), though the folders are back |
| The last release's folders after a stop or a kill, with one journal of views damaged or gone | Whole, with no order |
| The same after a power cut, and the samples `format-1`, `rules-2`, `rules-4` and `rules-5` with such damage | Roles are whole after the orders that `status` names. An earlier release's mark names no start, so the data is blank. The last release waits too |

`rules-3` was not tried, nor were the damaged samples' chunks read.
