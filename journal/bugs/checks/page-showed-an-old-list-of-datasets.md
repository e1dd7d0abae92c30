# The page showed an old list of datasets

An independent test saw the page say "private" of a public dataset while two peers were down, or show no such card at all. Its latency card left datasets out.

**Cause.** It asked only while its peer had a majority, and ignored a failure.

**Fix.** It always asks, and a failure replaces the list with its cause. That costs one request every 5 s in a minority. The latency card has `/d/`, S3 and publications.

**Test.** `test_it_lists_datasets`.
