# Names left more room than role records

Sweep seed 3491 ended with a full peer that never caught up after a power cut. Its size was 3 MiB, with under
1 MB free, a largest segment of 524 kB and a role journal of 288 kB. Names had to leave room for a compaction, the
next checkpoint and 197 kB, all at once, so none was taken. The role had grown into that room, since a role's records
leave only the room for a compaction.

Names now leave the larger of the two rooms, and both only while a checkpoint is under way. Either can still run, and
each gives its room back. A standing allowance of a few names was not chosen, since it limits each write and not their sum.

This does not cover a role that grows until its records are refused, which was [fixed later](role-journals-that-could-not-shrink.md).
