# An unreadable index counted as a loss

The sweep found this at seed 1641002772. One holder lost files, another was killed while its reads failed, and the slot was listed for losses that nobody can name. Nothing was lost.

A boot record says how far the next start must find each segment. For one with unlisted dead bytes it said "as far as its index file", which no scan can show. That was meant for a torn end, but the same flag is set when a segment has too many dead names to list. So a start that could not read the index file took the whole segment for cut short.

The record now gives the segment's size. A scan that finds every list up to there has found all. One that really ends in a torn list still needs its index file, since rot would look the same.

The tests are `a_segment_with_too_many_dead_names_to_list_is_found_to_its_end_without_its_index` and the scenario `unreadable-index-file-looks-like-a-loss`. It costs nothing.
