# Cuts were taken for throttled UDP, and a refill crawled

**How it showed.** Behind distant links that lose 1 packet in 200, a wiped peer copied most of its chunks quickly, and the rest at 0.5 MB/s. It took over 60 s in 3 of 9 runs of the outside check's seed 710103, where the wipe follows a flapping cut.

**Cause.** `ss` showed megabytes on TCP, at about 250 kB/s, on just the links that had crossed the cut. What a cut loses is counted when it heals, which made a bad period, and a link that the next cut broke had then failed "amid heavy loss".
So [the rule for throttled UDP](link-stayed-on-throttled-udp.md) kept that path on TCP for 15 minutes. Repair gave each source an equal share of the chunks, so the slowest set the pace.

**Fix.** Loss counts only if it is heavy in three quarter-seconds in a row. Under a policer it is, for up to 14, while a cut's losses come to light within a round trip. Repair asks the source that has the fewest of its downloads.

**Tests.** `a_flapping_path_is_not_taken_for_a_throttle` and `a_slow_source_does_not_set_the_pace_of_a_refill`. Two live runs of that seed then held, with wipes of 17 and 19 s, which is too few to prove the fix alone.

**Cost.** A throttle whose losses all come in bursts of under half a second is not noticed. A slow source keeps the downloads that it has, which are at most half of the window.

**Wrong guesses.** Repair's floor of 100 kB/s: the crawl was five times as fast. A first ban of 30 s that doubles would have made the mistake cheap, but each return to a real throttle fails writes for seconds.
