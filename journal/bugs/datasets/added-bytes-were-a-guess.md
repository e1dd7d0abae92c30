# A guess was shown as a version's added bytes

**How it showed.** Version 3 had version 1's file again, and version 1 was retired. Version 3 then showed almost no added bytes, for up to ten minutes.

**Cause.** A retirement hands its bytes to the next version, and only a count finds who has them. A count reads all that is kept, so it waits.

| Option | Verdict |
|---|---|
| Count at once after each retirement | `--keep` would again cost the whole dataset each time, and the figure would be wrong until the count ended |
| Call all figures unknown after any change | A dataset that changes every minute would never show one |
| Note the lowest number whose figure is a guess | Chosen. What a version adds depends only on those before it |

A read now gives `added_bytes: null`, "not counted yet", or `None` from `Version::counted`. A publication's own answer keeps its figure, which is what it adds to its base, and never too little.

**Tests.** `what_a_version_that_brings_files_back_adds_is_unknown_until_it_is_counted` and `a_change_leaves_the_counts_of_earlier_versions`.
