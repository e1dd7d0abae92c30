# A home's late start renewed a read's 10 s

**How it showed.** A read of a chunk of 37 bytes got its 503 after 14 s, and once after 18 s, in live runs. Neither was traced.

**Cause.** A read has 10 s from when its chunk last moved, and a cache home tells its readers when that was. It counted the start of its own fetch as movement, so a read that reached it late began its 10 s again.
In a sweep with counters for this, it gave one failed read 0.96 s more. Some 25 others had up to 2.4 s more from their time in a moving queue, which is as documented and may also explain the live runs.

**Fix.** A fetch that has yet to move reports the longest idle time that the answer can hold. Older readers take that rightly.

**Test.** `a_home_does_not_report_the_start_of_its_fetch_as_movement`.

**Cost.** None in format or protocol.
