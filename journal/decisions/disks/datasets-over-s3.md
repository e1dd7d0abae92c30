# Datasets over S3

People read data with the aws CLI, rclone, s3fs and DuckDB, and none of them could connect.

**The library.** `s3s` parses requests and writes listings and errors. It brings about 55 crates, which took 73 s of CPU to build without optimisation, 16 s of it for `s3s` itself.
So it and its largest dependencies are not optimised. That costs objects nothing, since they are sent by the code that serves `/d/`, which also keeps one copy of ranges, conditions and budgets.

**Signatures.** `s3s` refuses a signature whose key it does not know. All that is served is public, so it is given the request without one. It never sees a body or a method that writes.

**Keys** begin with the version, so a bucket's root lists `1/`, `2/` and `latest/`. S3's own versions belong to single objects, and can't name a whole tree.
A continuation token has the number that `latest` had, so the pages of one listing show one version. The older listing's marker is a plain key, and can't do that. Nor can a `GET` of `latest/PATH`.

A link has no size or hash without following it, and may make a loop, so links have no keys. A file that is taken down is listed and gives 410, so that a mirror fails and is not silently short.

**Dates.** `If-Modified-Since` is honoured for a numbered version. Under `latest` a newer version may have other bytes with an older date, so there the file is always sent.

`--s3` is off because it takes a second port. It needs no `--allow-plain-http`, since no token crosses it.
