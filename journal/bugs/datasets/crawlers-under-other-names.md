# Crawlers under other names, and behind caches

**The problem.** [The first mend](rclone-emptied-a-mirror-amid-a-crawl.md) refused lists by `User-Agent`. Four ways to lose a mirror's files were left:

| Case | What lftp or rclone took for the list |
|---|---|
| Renamed lftp, and a retired number or `latest` | The operator's page. After a failed `open`, lftp goes on in `/` |
| A cache that ignores `Vary` | A browser's `index.html`, JSON, or the spelling of the type that rclone reads |
| Plain lftp, behind a cache whose `/` is another site's | That site's root. The cache made a `GET` of its `HEAD`, so **our own refusal** sent it there, every time |
| Renamed lftp, and a file that fails after the list | The right list. See below |

**The rule.** Whatever a reader can take for a list is the whole list of what it asked for.

- No shared cache may keep an answer under a folder's address, since that depends on `Accept`. It costs caches their lists and index pages. Files are kept as before.
- `/` has the status 300 for a reader that sends `Accept` and names no HTML. lftp fails on that. `curl -f`, wget and Kubernetes' probes take it for success, and balancers' checks, which send no `Accept`, get 200.
- The refusal by name stays as advice. Through a proxy, lftp gets 200 and a body that it can't decode, so it enters the folder and fails there. It shows "zlib inflate error" in place of the advice.

**Is there a list that lftp fails on under any name?** A renamed lftp sends what curl sends. These were tried on a small server, with lftp 4.9.2:

| The list's answer | lftp |
|---|---|
| 203, 204, 206, or 200 with a `Location` | Reads it |
| 300, 304 or 416 | Can't enter, mirrors `/`, and deletes. So no status may refuse a folder that exists |
| A redirect, to a query or to a file | Follows it |
| 200, said to be gzip and not | Fails and keeps its copy, but so would browsers and pip |

A redirect of `/` does not help either, since it follows that too.

## What no server can mend

Both have expected failures in `test_broken_crawls.py`, each against a gateway and against plain nginx with no gateway.

`test_lftp_does_at_a_gateway_what_it_does_at_nginx` gives it the same answers from both, and compares its exit and its files. They are equal in all six cases.

| What fails | lftp | With `set cmd:fail-exit yes; set xfer:use-temp-file yes` |
|---|---|---|
| `open URL`, where `/` is another site's | Mirrors that site, which empties the copy, and succeeds | Fails, and keeps all |
| A listed file's `HEAD` | Keeps its old copy, and succeeds | The same |
| Only its `GET` | Removes its old copy, and fails | Fails, and keeps it |

**A wrong guess.** We took nginx's own list for the same answer. It states sizes and dates in a form that lftp reads, so lftp sends no `HEAD`, and each failure falls in the third row. Such a list here would trade a stale file for a removed one, so ours stays.
