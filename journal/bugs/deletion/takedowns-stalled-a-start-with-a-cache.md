# Many takedowns stalled a start with a full cache

**How it showed.** It was found by reading, once views kept every takedown. A start tells the cache of each, and the cache searched all its names for each.
That is ten billion comparisons for 100,000 takedowns and as many cached chunks, in one step of the core.

**Fix.** The cache takes takedowns as a set, and makes one pass over its names.

**Test.** `a_start_with_very_many_takedowns_takes_one_pass_over_the_cache`.

**Cost.** A start holds the set until the cache is open.
