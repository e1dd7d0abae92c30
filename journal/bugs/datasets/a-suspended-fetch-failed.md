# A suspended fetch failed

**Found by** an independent test of datasets.

**How it showed.** On a line of 4 Mbit/s, a `dataset fetch` was stopped for 15 s. It failed as soon as it went on.

**Cause.** The pause used up the 10 s of each read that was under way. Only a read in its first 2 s is tried again, and on a slow line most are older.

**Fix.** A native client whose tick comes a second late tells its router how long it stood still, and reads of chunks get that time back. Nothing else does, since a write's sender may have given it up.

**Cost.** None.

**Test.** `a_pause_of_the_caller_costs_only_its_reads_no_time`.

## Still open

With files of several megabytes on a line of 2 Mbit/s, an outage of 9 s ended four fetches of five early, the first after 4.4 s. By reading, a chunk is not excused all its waits behind the others, and what it has used is not given back until a part of its own arrives.
Counting from the line's last byte would mend that, but a read of a dead holder would then last as long as other chunks arrive. That was not built. A modelled line with no loss shows 7 s (`known_issue_reads_that_shared_a_thin_line_fail_early_when_it_dies`). A second fetch keeps what the first has stored.
