# Python's `publish` never ended

**Found by** an independent check of a record of requests.

**How it showed.** An upload took 4 s, and another publisher added a version every 3 s. After 120 s Python had sent its tree 28 times.

**Cause.** It took the dataset's revision before the upload, and began again on each 412, with no limit.

**Fix.** Only [the short commit](held-upload-was-published.md) rests on a revision. A change that is still overtaken each time raises `RefusedError` once its patience has passed.

**Tests.** `test_a_publication_that_is_overtaken_sends_its_tree_once` and `test_a_change_that_is_always_overtaken_ends_with_its_patience`.
