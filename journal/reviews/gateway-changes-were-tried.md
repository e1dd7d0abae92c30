# The changes to the gateway and the catalog were tried

A reader who wrote none of it read the code behind each promise made since `954cd35a`, and aimed real clients at it on loopback, with the dev build.

## Found

| Find | Now |
|---|---|
| `rclone sync` over `/d/` emptied its mirror and exited with 0, if the version was retired, made private or away after a list | [Mended](../bugs/datasets/rclone-emptied-a-mirror-amid-a-crawl.md) where its `HEAD` reaches a gateway. Open if the gateway dies, or behind a caching nginx |
| `lftp mirror` kept an old file and exited with 0, if the version was retired after a list | Open. Every answer that makes it fail makes it delete first |
| A role got `NotFound` for a number that a restore had skipped, and `retire` said that it "was never published" | [Mended](../bugs/datasets/a-retired-version-read-as-zeros.md): the catalog decides for every reader, and the copies of the rule in the gateway and the client are gone |
| In Rust and on the command line, the versions of a dataset that had retired them all were "no dataset" | Mended: `Retired` |
| A folder's HTML list showed a file's time of 2096, though its `Last-Modified` was right | Mended. JSON keeps the published time |

Each mend's test was seen to fail without it. 404 for `latest` of a dataset that a restore has lost was judged right; the second link says why.

## Held

- **A fault amid a crawl.** wget, `aws s3 sync` and rclone over S3 fail and keep their files, through each of the three faults. So does s3cmd through a retirement.
- **20,000 links in one folder** list whole: in 1.5 s over HTTP/1.1, and in 2.5 s through nginx with HTTP/1.0, with the right length. As many plain files take 0.03 s.
- **Several ranges:** reversed, overlapping, past the end, a suffix, 400 at once; directly and through a caching nginx; public, private and by way of `latest`. No answer had a wrong byte. Where nginx has no copy, it gives the whole file.
- **Keys.** A repeated deletion, suspension or resumption undid no later order, also for a role that had never run. `%24delete` and `dataset%2Dcatalog` get 428 like their plain forms.
- **Unchanged trees.** A repeat of one with `keep=1&public=true`, by key or by its commit, neither retired nor exposed a later private version. A draft that was unchanged when stored, and then overtaken, made a version.
- **Empty trees.** An empty archive gets 409, and an empty body 400.
- **Dates.** Eight quick versions of a file dated 2096 had rising dates, none after `Date`.

## What worked before

- The manual's `curl` examples that take a token run as written.
- The Python client and its tests from `954cd35a` ran against the new program. 14 passed, and one was not run for want of `couriers`. Three failed by breaks that have upgrade steps: two undated uploads, and an empty tree.
- The outside check's `datasets`, `lost-base` and `mirrors` kept every promise on seed 1.
- `bench/datasets.py` ran `small`, `large` and `names` at a hundredth of their sizes, and `readers`.
- Lanternway's tests and the web page's pass. The page only reads, so no stamp concerns it.

**Not tried:** the bench's `huge` and `versions`, an rclone later than 1.60, s5cmd, and a live role's read after a restore, which only the catalog's own tests cover.
