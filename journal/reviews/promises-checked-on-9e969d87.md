# The promises, checked on `9e969d87`

An independent test, by a model that wrote none of the code, recorded what clients sent and got back on live peers, and judged that against the manual.
It made 73 runs of the release build, each once and on a fresh seed, and 70 held. Their records have 733,763 operations. The machine had about three times as many busy threads as cores.

**No acknowledged chunk, call or version was lost, no call ran twice, and no read gave wrong bytes.** One promise broke, and one figure can be wrong for a moment.

## Open at this commit

| Find | Evidence |
|---|---|
| **A second process can end a running peer.** An old copy of its folder starts on the same machine, with another `--listen` and the same `--advertise`. The original exits within a second. With copies of all three peers, the fabric then waits. A claimant of the listed address is taken to own the port, so nobody asks the original | 8 of 8 further runs, and 8 of 8 on `954cd35a`. No answer was wrong |
| **A version's `added_bytes` can be too low** if a retirement or another publication races with its own. It was 6,387 for about 370,000, for over a second. The code calls it a guess, and the manual does not. No quota was passed | 1 of 1,121 lists here, and 2 on `b56cbc18` |

## Found on the way, and mended

The first three came from reading `take-over` and `backup` before they landed, and aiming at them. Each reproduction passes here.

- `take-over` went on without `--accept-data-loss` beside two holders that were still refilling, and shut out a late peer with the only copy of 40 chunks.
- `backup` succeeded in that state with the peer down, and its restore lacked those chunks.
- One clone's folder made four crashed originals count as old for good, and no fork was named. Among more clones, crashed originals that made no view since the copy [still pass for old folders](../decisions/views/naming-cold-starts.md), and the two sides' chunks mix. The manual now says so, and the runs here leave that case out.
- A restore of three waited for an operator if the host without an archive had a new address, against P71. That was so in 3 of 3 runs on `b56cbc18`, and in none of 8 here.

Two orders of `take-over` at once also left a peer waiting under the loser. That was changed too, and not aimed at again.

## Verdicts

| Check | Runs | Held | Judged |
|---|---|---|---|
| Random faults from five sources, on 3 to 7 peers. One run had delay and loss, and one steady turnover | 4 | 3 | The fourth showed only the low `added_bytes` |
| One fault at a time, with the disks read at the first `healthy` | 1 | 1 | 30,019 copies, and 6 failovers |
| Blackouts, crashes before power cuts, restarts beside an absent peer, and long outages | 4 | 3 | The fourth was a false alarm, below |
| `take-over` under load: twice at once, killed, paused, cut off, and with a peer absent or wiped | 2 | 2 | 12 waits in which nothing was acknowledged |
| `backup` and `restore` under load | 1 | 1 | 7 halts that acknowledged nothing. Copies from before, across or after a halt were refused |
| Folders of all five releases, after a stop and after a kill | 10 | 10 | With the next row, 1,357 async calls were cut off after they had committed, at least 31 in each run. Each finished once. Two peers had `--max-upload`, before the upgrade too where the release has it |
| The same, at new addresses or as archives, with `take-over` | 6 | 6 | |
| Datasets of `954cd35a`, on capped peers, amid publications and freeing | 2 | 2 | |
| Mixed folders of two histories: clones, take-overs and restores | 17 | 17 | Each meeting was reported, and none of 63 peers gave the other side's data. Each side then opened whole, unless it had been taken over |
| Old folders that boot after a move | 6 | 6 | None had a majority |
| `found`: at once, killed, amid restarts, and repeated on emptied hosts | 10 | 10 | |
| A take-over or a backup without the only copy | 2 | 2 | |
| A restore at new addresses, with one archive lost | 3 | 3 | |
| Copies with their originals' `--advertise` | 2 | 1 | The first find. With the originals paused, a copy may take their place, and no answer was wrong |
| Tokens | 1 | 1 | |
| The checker, on doctored records | 2 | 2 | 131 of 131 were caught |

Three of the 17 repeat the mended case of clones. Across all runs there were 138 kills, 96 stops, 191 power cuts, 85 pauses, 44 wipes, 7 rollbacks, 22 cuts, 99 new addresses, 11 dead disks, 11 full ones, 47 joins and 69 removals.

| Promise | Cases |
|---|---|
| Generations never go back, and outside effects apply once | 81,336 and 28,358 |
| A repeated key runs once | 41,814 keys |
| A minority acknowledges nothing | 281 writes |
| `healthy` means three copies on disks | 273,175 |
| One view has one roster, and no fork is named without a clone | 11,376 and 21,203 |
| A version keeps its bytes, and stays until it is retired | 15,963 and 14,325 |
| 404 only for what never was, and 410 for what is retired (P111) | 3,638 and 6,652 |
| `latest` redirects to a version that is not stale | 9,387 |
| No date is after the gateway's (P130) | 18,673 |
| No undated change is done, no stamp acts late, and a revision acts once (P131) | 7,215, 23,634 and 776 |

On `b56cbc18`, before `found` and the mends, 25 of 28 runs held, with 610,220 operations. Only those had clocks that jump, halts that end badly, and datasets of `5c587b5d`. Two others showed the restore's wait and the low `added_bytes`, and the last was the test's fault.

## How the test was changed

It is the recorder of earlier checks. It now gives `found`, dates its changes, follows `latest`, and takes backups with `backup`. It has new checks for the last four rows above and for forks, with 11 new doctored records. Versions are now judged across a restore's skip, where most checks used to stop.

It gives `take-over` where `status` names it, and `--accept-data-loss` only where it has removed one disk. Nothing may be lost even then. Three expectations were changed after they had failed:

- A pin's bytes were expected to be gone after any takedown. Two takedowns got 504 and never acted, as later writes showed. The upper bound now leaves out only acknowledged ones, and the same record passes.
- Originals that were paused for 20 s were expected to outlast their copies. The manual lets a second process take over after 5 s.
- After a take-over, the test did not give the `declare-lost` that a rollback beside a power cut needs. That run never recovered, and has no verdict.

## What was not checked

- Nothing ran at full size, on several machines, or for more than about eight minutes. There was no sweep of seeds, no soak, and no counter near its limit.
- DNS names as addresses, NAT at founding, fabrics of one or two, `vacate`, and a take-over across a full disk.
- P18's parked replays, P69's fields of newer builds, timers' periods, and health's `blocked`.
- P104's races of a fetch with a save, P130's empty and unchanged trees, links, and the Python client.
- Commits after `9e969d87`.
