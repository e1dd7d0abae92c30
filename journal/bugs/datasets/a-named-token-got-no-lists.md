# Python could not read large files with a named token

**Found by** an independent check of the promises. `read`, `open`, fsspec, and `fetch` of a file over 4 MiB got 403 for a dataset that the token names.

**Cause.** To [check a range](python-ranges-were-unchecked.md), Python read the file's chunk lists from `/v1/chunks`. Named tokens came later, and may read nothing by hash. Their one test of a fetch had a file of 4,000,000 bytes, which is read whole.

**Fix.** A file's lists are read under its own address: `?parts=HASH&at=BYTE`. The gateway goes down from the file's top list toward that byte until it meets the hash, so it gives no chunk that is not one of this file's lists. Nothing of `datasets` reads by hash any more.

**Not chosen.** With the hash alone, a gateway would have to search all of a large file's lists. Letting named tokens read lists by hash would show them other datasets' pieces.

**Test.** `test_a_reader_gets_the_lists_of_its_own_files_and_no_others`.
