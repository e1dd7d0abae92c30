# S3's `latest/` was wrong behind nginx

**Found by** an independent test of datasets.

**How it showed.** Behind a cache and a second nginx, `aws s3 cp` wrote 54 MiB for a file of 30, and exited with 0. Behind the cache alone, an unchanged file carried an old `Selvedge-Version`.

**Causes.** nginx strips `Range`, and cuts the range only from an answer that it may keep. The header that had it keep one as expired does not pass another nginx. And a 304 renews none of the headers that it keeps.

**Fix.** The answer also has `max-age=1` and `Age: 1`. By the standard it is stale on arrival, but nginx keeps it. A cache that asks again with a date gets 304 only if no earlier version has that date.

**A wrong guess.** The first fix left `Selvedge-Version` out, since the manual promises it only under `/d/`. An independent checker relied on it.
The second kept the file's own date, so no 304 came even within a version, and a test saw nginx take 2,176 MiB for a file of 128. An object of `latest/` now states its version's date (`test_a_cache_need_not_fetch_latest_again_within_a_version`).

**Cost.** nginx ignores `Age`, so behind two of them `latest/` can lag for up to 2 s. That is a known issue. The old bug was worse, since it corrupted every large file with no publication near.
rclone fetches all of `latest/` again for each version. Listings and numbered keys keep the files' own dates.

**What can't work.** The gateway can't tell a stripped range from a request for the whole file. S3's tools follow no redirect to a numbered key. `Expires` equal to `Date` fails whenever the second turns on the way.

A sync of `latest/` can still span a publication. Its `GET` is byte for byte that of a new reader, who must get the new version, so no server can give each what it needs. Only removing `latest/` would end that, and with it every reader of a single file.

**Tests.** `test_ranges_are_right_behind_a_cache`, which waits those 2 s in that one case, and `test_s3_names_no_old_version_behind_a_cache`.

**Replaced.** [No key of S3 changes any more](s3-latest-mixed-versions.md), which ended the lag and these headers.
