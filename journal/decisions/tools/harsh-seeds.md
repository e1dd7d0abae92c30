# The sweep never drew what loses data

**How it showed.** The sweep failed one seed in 30,000. Two scripts that aimed overlapping faults and orders at small fabrics failed one in 1,750 and one in 23, with lost chunks and forked views.

**Cause.** Its faults were mostly independent, none lasted over 70 s, and it named a peer as lost only while that was healthy. No check noticed a repair that never began.

**Fix.** [Harsh seeds](../../../crates/sim/README.md#what-a-sweep-draws) draw what those scripts did, and also stalled joiners, faults of minutes, rolling restarts and streams of orders.
A new check demands that a dead peer is put out in time. On the code before the fixes, 29 of 699 harsh seeds failed: on starved repair, and on starts that skipped unreadable files.

They replace seeds, since running both would double the time. They take only an eighth of the first thousand, where some planted bugs are caught by one or two seeds.
Mutants of the regression files are not drawn, since a user's program has no such files.
