# Clients that work against nginx or Amazon failed here

**How it showed.** s3cmd called sound files damaged, and Debian 12's nginx could not reach the gateway's HTTPS. So RFC 9110 and S3's reading API were gone through, and more clients were run against three peers: wget2, aria2, lftp, git, zsync, uv, Poetry, fsspec, Polars, pyarrow, OpenDAL, minio-py, mc, s5cmd, s3cmd and Amazon's transfer library (CRT).

| Client | What failed | Now |
|---|---|---|
| `s5cmd sync --delete` | It took a refused listing for an empty one, **emptied its mirror** and exited with 0. It stops only for `AccessDenied` and `NoSuchBucket` | Each lasting refusal of a listing has the code `AccessDenied`, with its own status and cause |
| s3cmd | It takes a tag with no `-` for an MD5 | S3's tags end in `-1`, as those of Amazon's uploads in parts do |
| nginx as a proxy | It offers TLS 1.2 at most | The gateway has 1.2 too. Links between peers keep to 1.3 |
| wget2 | 401 for `/robots.txt` made it exit with 6 | 404 |
| `wget --content-disposition` | It saved a file of `latest` as `NAME?latest` | That answer names the file |
| Poetry | It names only PEP 691's type in `Accept`, and so got the list, not `index.html` | That type asks for the page too |
| CRT | It needs a `Content-Range` even for an empty file | It gets one beside the 200. Amazon's 416 would fail a slicing cache |

These were added from the specifications, and not seen to fail first: several ranges at once under `/d/`, which zsync asks for; a date in `If-Range`; a range with S3's `HEAD`, and `partNumber`; the list of object versions; a bucket's region, ACL, payer and absent settings; an object's tags, ACL and attributes; `Allow`, and `Authorization` in a preflight.

**Checked.** A list that was cut after a whole chunk failed pip, rclone, wget, lftp and fsspec. A list of 150,000 names took 0.15 s, and one of as many scattered links 14 s, in the dev build. Neither raised the peer's peak memory.

**The clients' own.** s5cmd takes a lasting 503 for an empty list, as at Amazon, unless it has `--exit-on-error`. Debian 12's wget2 exits with 0 after a 400.

**Not done.** Buckets in the host's name need a domain that the gateway is not told.

**Tests.** `test_s3cmd_takes_no_tag_for_an_md5`, `test_settings_are_those_of_a_plain_public_bucket`, `test_ranges_by_date_and_several_at_once`, `test_a_file_of_latest_is_saved_under_its_own_name` and `https_serves_a_proxy_that_has_only_tls_1_2`. The tests of refused listings check the code and the status.
