# A resumed download of `latest` joined two versions

**Found by** an independent test of the clients.

**How it showed.** A connection broke, and a version was published. The tool resumed by itself, and exited with 0 and half of each version. That was wget under `/d/`, and rclone over S3 behind nginx.

**Cause.** Neither says which bytes it began with. S3's redirect was refused for a range, but a cache hides that header.

**Fix.** S3's `latest/PATH` is now the same error as its listing, which names the number. Under `/d/`, wget gets a cookie with the version, and keeps to that for the rest of its run, in a crawl too.

| Option for `/d/` | Why not |
|---|---|
| Refuse a range with no `If-Range` | Players and DuckDB send those, and a cache hides them |
| Redirect to the number | `curl` without `-L` would save an empty file, and `wget -N` would keep a retired version |

These were reasoned, not built.

**Cost.** rclone and curl can no longer read `latest/PATH` over S3. A run of wget fails if its version is retired meanwhile. A download that a user resumes in a new run still needs a number, as from any server.

**Tests.** `test_wget_resumes_latest_in_the_version_that_it_began` and `test_latest_names_the_newest_number_and_has_no_bytes`. The checks that followed the redirect now take the number from the error.
