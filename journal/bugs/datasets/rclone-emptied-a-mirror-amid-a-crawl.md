# rclone emptied a mirror when a fault came amid its crawl

**How it showed.** A relay retired the version, made the dataset private, or suspended its catalog, just after a folder's list had passed. Each time, `rclone sync` over `/d/` deleted every file of the mirror and exited with 0, with no message. A nightly `--keep 1` beside a nightly mirror is enough.

**Cause.** An HTML list has no sizes that rclone can read, so it sends a `HEAD` for each name. It leaves out any name whose `HEAD` fails, whatever the status. So 410 and 503, which were chosen to differ from 404, did not help. nginx would fare no better, but its folders don't retire.

**Options,** tried against a small server whose `GET` gave 410 (rclone 1.60, lftp 4.9):

| The answer to `HEAD` | `rclone sync` | `lftp mirror --delete` |
|---|---|---|
| 401, 410, 429, 500, 503, 504, or a closed connection | Deletes the copy; exits with 0 | Keeps the old copy; exits with 0. After all but 401, 410 and 500 it first retries |
| A redirect to itself | The same | Deletes the copy; fails |
| 200 with no size or date | Keeps the copy; fails, unless that is dated 1970 | Keeps the old copy; exits with 0 |
| 200 with no size and the present date | Keeps the copy; fails | Deletes the copy; fails |

**The mend** is the last row, for rclone alone, for any failure but 404. rclone then asks for the file. If that fails too it deletes nothing, and if not it has the right bytes. A file that is taken down now fails the sync, as it does over S3.
The first try gave no date. rclone reads that as 1970, which is also the time of files that are published from memory, so it called them unchanged.
lftp is left alone: every answer that makes it fail also makes it remove its copy first, which is worse than an old file.

**What is left.** If the `HEAD` gets no answer from the gateway, because that has died or a caching proxy has turned it into a `GET`, rclone still deletes. Only refusing it every list would prevent that, and would break `rclone copy`, which is safe, and mirrors of private datasets, which S3 does not serve. Over S3 it keeps its files and fails. `--http-no-head` keeps them too, but missed a change to a file dated 1970, so the manual does not advise it.

`checks/users/test_broken_crawls.py` has each case.
