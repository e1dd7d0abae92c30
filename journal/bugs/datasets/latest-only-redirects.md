# `latest` only redirects

**How it showed.** A wget with no cookies joined two versions of a file of `latest` when it resumed, and `rclone sync` of `latest/` copied files of two versions. Both exited with 0.

**Cause.** One address had changing bytes. [A cookie](a-resumed-latest-was-spliced.md) guarded one tool, and failed some of its honest runs.

**Fix.** A file of `latest` redirects to its number, and wget retries that address. The redirect's query has the answer ignore `If-Modified-Since` and go uncached, as `latest` did. A list in HTML is an error that names the number. The cookie is gone.

**A wrong guess** of the earlier entry: that `wget -N` would keep a retired version after a redirect. It goes by the dates, which rise.

| Option for lists | Why not |
|---|---|
| Redirect them too | rclone looks for a list's names under the address that it asked for, and `wget -np` leaves that address for nothing |
| Refuse JSON too | Programs learn the number there. Its `next` now carries the version, so its pages can't mix |

These were reasoned, not built.

**Cost.** curl needs `-L`. Without it, it saves a line that says so. A browser gets a link to the number in place of the list.

**What stays.** A reader that asks for `latest` again, for another file or range, gets what is newest then, as from any server.

**Tests.** `test_wget_resumes_the_version_of_latest_that_it_began`, `test_no_crawl_of_latest_can_span_a_publication` and `test_the_pages_of_latest_show_one_version`.
