# S3's `latest/` mixed versions, and lagged

**Found by** a review of the promises, and a review of [the fix for nginx](s3-latest-behind-nginx.md), which had traded a corrupt file for 2 s of lag.

**How it showed.** A sync of `latest/` that met a publication had files of both versions, and exited with 0. Behind two nginx, `latest/` gave the version before an acknowledged one.

**Cause.** One key had changing bytes. S3's tools make a copy from a listing, files and ranges, and no request says which copy it is part of.

**Fix.** Only numbered keys have bytes. `latest/PATH` is a redirect that nothing may keep. A listing or a range of `latest/` is an error that names the number. The special headers and dates of `latest/` are gone.

**Cost.** `aws`, boto3 and s3fs follow no such redirect, so their users must look up the number, even for one file. The changelog has the command.

| Option | Why not |
|---|---|
| Refuse only listings | Behind two nginx, a file either lags or comes whole for each range. A cache strips `Range`, so the gateway can't tell which answer is safe |
| List `latest/` as empty | `sync --delete` would empty the mirror, and exit with 0 |
| An object `latest` that holds the number | rclone takes a path that is a file for that file, so an old script would copy the number and succeed |
| `Vary` on the id that Amazon's SDKs give each request | nginx would fetch and keep the whole file once for each range |
| Acknowledge a publication 2 s late | It ends the lag, and not the mixing |

These were reasoned, not built.

**Tests.** `test_latest_does_not_lag_behind_two_proxies`, which was the expected failure, `test_no_copy_of_latest_can_span_a_publication` and `test_latest_leads_to_the_newest_numbered_key`. The tests of S3's tools now read a number.
