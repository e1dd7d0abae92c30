# Caches and long downloads served what was withdrawn

An independent test of the clients put nginx before a gateway. It kept a chunk's absence, and gave pins and the roster to strangers. `aws s3 cp` of a file under `latest/` wrote 54 MiB for 30.
A review of the promises added that caches kept a numbered version for a year, and that a download went on after a takedown.

**Causes.** Most answers had no `Cache-Control`. nginx strips `Range`, and cuts the range itself only from an answer that it keeps, which `no-cache` forbids in its reading. A request was judged once.

**Fix.** The server adds `no-store` to every answer that says nothing else. A public, numbered version may be kept for 5 s, and all else of a dataset is `no-cache`. S3's `latest/` also has `X-Accel-Expires: @1`, so nginx keeps it as expired, and cuts ranges.
A download looks again every 2 s for a takedown, and for a stranger whether its dataset is still public.

**Wrong guess.** The first fix gave every public answer `no-cache` and that header. A second independent test found two regressions. A plain nginx in between strips the header, so numbered versions were corrupted too.
And a 304 renews no header in nginx, so `latest` under `/d/` named an old version.

**Left for later.** [S3's `latest/` behind nginx](../datasets/s3-latest-behind-nginx.md), and [chunks and files](../datasets/caches-kept-chunks-for-a-year.md).

**Cost.** A cache asks the gateway every 5 s, and without `proxy_cache_revalidate on` nginx fetches the whole file each time.

**Tests.** The tests of caches in `test_mirrors.py`, and `a_long_download_ends_at_a_takedown_or_when_its_dataset_turns_private`.
