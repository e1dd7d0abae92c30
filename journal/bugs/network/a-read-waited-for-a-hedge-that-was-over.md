# A read waited for a hedge that was over

**Found by** `a_hundred_downloads_bring_a_file_in_once_over_a_lossy_line_too`, when other changes shifted its schedules. On two seeds of twelve the file crossed the line over twice.

A cache's fetch hedged, and both holders sent their first part. The rest was asked of the first alone, and one of those parts was lost. The second owed nothing, but kept the deadline of its announcement, which on an unmeasured path is what 1 Mbit/s needs: 4 s. A read turns to nobody else while any holder is awaited. After 2 s the cache took its fetch for stuck, and a hundred readers each fetched a copy.

**The mend.** A holder whose part comes second, and that owes no other, counts as not asked.

**Wrong guesses.** Holding floods of large chunks had just landed, and without it the twelve figures were the same. Shortening the deadlines of parts once their path is measured changed nothing on seed 11, since the stale deadline was the holder's and not a part's.
