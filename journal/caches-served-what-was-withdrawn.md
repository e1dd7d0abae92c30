# Caches and long downloads served what was withdrawn

An independent test of the clients put nginx before a gateway. It kept a chunk's absence, and gave pins and the roster to strangers. `aws s3 cp` of a file under `latest/` wrote 54 MiB for 30.
A review of the promises added that caches kept a numbered version for a year, and that a download went on after a takedown.

**Causes.** Most answers had no `Cache-Control`. nginx strips `Range`, and cuts the range itself only from an answer that it keeps, which `no-cache` forbids in its reading. A request was judged once.

**Fix.** The server adds `no-store` to every answer that says nothing else. All of a dataset is `no-cache`. Public answers also have `X-Accel-Expires: @1`, so nginx keeps them as expired, cuts ranges, and asks before each use.
A dataset's download looks again every 2 s for a takedown, and for a stranger whether the dataset is still public.

**Cost.** Each read through a cache asks the gateway, and without `proxy_cache_revalidate on` nginx fetches the whole file each time. Chunks and files under `/v1/` keep their year, as the manual says.

**Tests.** The tests of caches in `test_mirrors.py`, and `a_long_download_ends_at_a_takedown_or_when_its_dataset_turns_private`.
