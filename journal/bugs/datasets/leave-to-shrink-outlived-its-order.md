# Leave to shrink outlived its order

An independent test of the mirror's role found it. After `mirror sync --allow-shrink`, an `add` of another origin with `--keep 1` replaced twenty files by one, and retired the good version.

Only a commit or `remove` ended that leave, and a mirror that fetches on a miss kept it for good. `add` now ends it too, as it does all else of earlier runs. It costs nothing.

The test is `test_leave_to_shrink_ends_with_the_next_order`.
