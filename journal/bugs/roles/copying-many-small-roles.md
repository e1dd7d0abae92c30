# Copying many small roles

**Problem.** A wiped peer [already](../../decisions/disks/large-stores.md) copied 700,000 small roles in under two minutes, but with turns of 200 ms and more. The goal is 100 ms.

| Cause | How it showed | Change |
|---|---|---|
| A start began the rounds of 65,536 slots in one turn | A turn of 125 ms with only 1,000 roles | 8,192 are begun or retried in a step |
| A source answered 16 batches of questions in one turn | A profile of its longest turns | It lists 4,096 roles in a step |
| Each report was compared as it came | By reading | 1,024 roles in a step |
| Roles were pulled by name, so no slot was done before the end | By reading | They go slot by slot |
| The table of roles moved whole replicas when it doubled | By reading | They are boxed |

We had guessed that the number of roles made the longest turn. It was the number of slots.

## Figures

`bench/many_roles.py` ran three development builds and itself on three cores of a busy machine, so a turn includes the wait for a core. There were too few runs for figures of record.

| With 700,000 roles | Copy, s | Longest turn of the wiped peer, ms | Of a source, ms |
|---|---|---|---|
| Before | 52 | 199 | 99 |
| The last three changes | 24 | 129 | 70 |
| And the first | 17; 25 | 76; 65 | 107; 150 |
| And the second, at a load average of 270 | 36; 35 | 123; 148 | 86; 112 |

So the goal of 100 ms is not shown. The last row needs repeating on a quiet machine, since the second change may also have slowed the copy.

The first call to [an unloaded role](unloaded-roles-keep-their-generation.md) took 1.5 ms at the median. The first after a restart is a whole activation. That took 2.5 ms among 1,000 roles, and 6 to 25 ms soon after replaying 700,000, with idle processors. The cause was not traced.
