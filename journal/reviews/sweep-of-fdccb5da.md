# 16,000 fresh seeds on `fdccb5da`

`selvedge sweep --seeds 1300000..1316000` failed eight, in a release build. None showed a wrong answer. Five read every acknowledged write back, and three ended before their read-back. They had [three](../bugs/checks/one-loss-counted-twice.md) [different](../bugs/repair/dead-disks-cannot-list-names.md) [causes](../bugs/repair/a-storm-of-index-reads.md).

| Seeds | What failed |
|---|---|
| 1300379, 1300942, 1307483, 1309390 | Health reports lost chunks that nobody can name, and leftovers wait. It looks like [one loss that counts twice](../decisions/disks/checking-the-stored-index.md) |
| 1308442 | A leaving peer never left |
| 1301002 | Events did not die down. It made 2.9 million reads of the index |
| 1302615 | A role had a live quorum and no owner after the faults |
| 1311484 | A peer did not catch up. Removing a journal file failed 1,827 times |

`selvedge sim --drawn SEED` replays each on that commit.
