# A cache sent a whole file for each range

**How it showed.** Behind a caching nginx, Python got all of a private file for each 4 MiB that it read: 144 MiB for one of 24.

**Cause.** nginx leaves `Range` out when it asks the gateway, in order to keep the whole file. If it then may not keep it, it passes all of it on.

**Fix.** `?bytes=A-B` stands for the header, and Python sends both. An older gateway heeds the header, and a cache keeps each range under an address of its own.

**Not chosen.** Reading on through the whole answer mends a read from the start, but not fsspec's reads in the middle. Reading by `/v1/chunks` takes a request for each piece, and passes by the takedown of a file.

**Cost.** A cache keeps a public file's ranges apart from the file, so Python's readers share only equal ranges.

**Tests.** `test_python_reads_a_file_once_through_a_cache_that_ignores_ranges`, and `test_python_gets_only_its_range_through_nginx`.
