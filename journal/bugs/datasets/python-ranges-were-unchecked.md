# Python's ranges of datasets were unchecked

A review of the promises found that `datasets.read` checked only whole files, and those only at their end. An independent test then got a folder's listing as a file's bytes, since urllib3 2.2 follows redirects unless each request forbids it.

**Cause.** The client knew no hash but the whole file's.

**Fix.** `?parts` gives a reader with a token the file's chunk list. The client asks for whole parts, and checks each before it yields any of it. It follows no redirect.
Reading the parts from `/v1/chunks` would have been less code, but would pass a takedown by. A read from a file's end now sends no range, so a cache's own 416 can't fail it.

**Cost.** One more request for each `read`, and one for each list. A small range moves up to two parts of 384 KiB.

**Test.** `test_a_range_of_a_dataset_is_checked`.
