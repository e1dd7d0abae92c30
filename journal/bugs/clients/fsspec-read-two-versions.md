# fsspec read two versions, and other readers got answers of our own

Independent tests with third-party readers found these.

| How it showed | Cause | Mend |
|---|---|---|
| A pool's thread, or zarr, read a later version than the main thread, and `refresh()` moved only one of them | Each file system kept its own table of versions. fsspec makes one for each thread, and zarr makes its own | One table for each process and fabric |
| pyarrow left out the rows under a link to a folder, and a copy stopped at a dead link | `fs.py` had its own rule for links, beside the gateway's | It asks the gateway to `?follow` them, and its own rule is gone |
| DuckDB read nothing | There was no `modified` | It gives the date that HTTP states |
| fsspec's HTTP file system listed every folder as empty | A list's type was misspelt, to stop an rclone that goes by another name | The standard type |
| apt found no flat repository | `.` was looked up as a name | Dot segments go, as RFC 3986 says. Escaped dots are still names, and nothing climbs out of `/d/` |

**Not chosen.** A table for each list of gateways needs no request, but two libraries that are given different gateways would still differ. So the list of datasets names the fabric.
The published time would have been the obvious `modified`. But DuckDB's cache goes by that date, and a changed file can keep its time and size. HTTP's date rises with each change.

**The cost.** One more request for each file system, and one for each `modified`. An rclone under another name reads lists again, and so treats a file that fails as it does at nginx.
Two tests had held it to the misspelling. They now require that it gets every file, also behind a cache that a browser has filled.

**Tests.** The last four in `checks/users/test_fsspec.py`, and the one in `dots.rs`.
