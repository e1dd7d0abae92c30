# A resumed download of `latest` joined two versions

**Found by** an independent test of the clients.

**How it showed.** A connection broke, and a version was published. The tool resumed by itself, and exited with 0 and half of each version. That was wget under `/d/`, and rclone over S3 behind nginx.

**Cause.** Neither says which bytes it began with. S3's redirect was refused for a range, but a cache hides that header.

**Fix.** S3's `latest/PATH` is now the same error as its listing, which names the number. Under `/d/`, wget gets a cookie with the file's hash, and 412 if it goes on with a file that has changed.

| Option for `/d/` | Why not |
|---|---|
| Refuse a range with no `If-Range` | Players and DuckDB send those, and a cache hides them |
| Redirect to the number | `curl` without `-L` would save an empty file, and `wget -N` would keep a retired version |

These were reasoned, not built.

**Cost.** rclone and curl can no longer read `latest/PATH` over S3. A new run of wget that has saved its session's cookies can't be told from a retry, so it fails once if its last file has changed and the cookie is young. A download that a user resumes in a new run still needs a number, as from any server.

**Tests.** `test_wget_resumes_latest_only_if_its_file_is_the_same` and `test_latest_names_the_newest_number_and_has_no_bytes`. The checks that followed the redirect now take the number from the error.

**A wrong guess:** that wget forgets a session's cookies. The first cookie chose the version to serve. An independent test saved it with `--keep-session-cookies`, and got an old version for good. A cookie can now only refuse, and the refusal replaces it (`test_wgets_saved_cookies_keep_it_at_no_old_version`).

**A second wrong guess:** that `Connection: Keep-Alive` and no range mean a new run with no cache between. A test of the last mends found two common nginx settings that send just that, and spliced again. Refusing every changed cookie was wrong too: the same test showed that a daily job with a saved jar then failed every day. So the cookie says how long its download can last, which is 20 minutes plus its size at 10 kB/s. A request with no range is refused only within that, and the refusal clears the cookie. The test of saved cookies demands that one failure, where it had demanded none.

## What is left

A wget with `--no-cookies` or another user agent says nothing of what it began with, like any tool that resumes with a bare range. Only the two options above could stop it. So can a download that is slower than 10 kB/s behind a cache. The cookie is also not checked if the file has become a folder.
