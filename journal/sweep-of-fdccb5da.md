# 16,000 fresh seeds on `fdccb5da`

`selvedge sweep --seeds 1300000..1316000` failed eight, in a release build. None showed a wrong answer. Five read every acknowledged write back, and three ended before their read-back. Five had [one cause](one-loss-counted-twice.md).

| Seeds | What failed |
|---|---|
| 1300379, 1300942, 1307483, 1309390 | Health reports lost chunks that nobody can name, and leftovers wait. It looks like [one loss that counts twice](checking-the-stored-index.md) |
| 1308442 | A leaving peer never left |
| 1301002 | Events did not die down. It made 2.9 million reads of the index |
| 1302615 | A role had a live quorum and no owner after the faults |
| 1311484 | A peer did not catch up. Removing a journal file failed 1,827 times |

`selvedge sim --drawn SEED` replays each on that commit.

## Lanternway's seed 378

Its read-back was refused as overloaded for 25 s, on cards of 1 Mbit/s. One of 40 seeds of that scenario failed so. The holders sent at their cards' full speed throughout, and refused even the highest priority, so the cause was the limit of 24 MiB unsent on a link. No link can have had over 400 KB. The simulator turned the wait for the card into bytes at the speed of a wide-area link. It now uses the slower of the two.
