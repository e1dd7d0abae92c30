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

**The first mend** was the last row, for rclone alone, for any failure but 404. rclone then asks for the file. If that fails too it deletes nothing, and if not it has the right bytes. A file that is taken down now fails the sync, as it does over S3.
The first try gave no date. rclone reads that as 1970, which is also the time of files that are published from memory, so it called them unchanged.
lftp was left alone: every answer that makes it fail also makes it remove its copy first, which is worse than an old file.

**What that left.** If the `HEAD` got no answer from the gateway, because that had died or a caching proxy had turned it into a `GET`, rclone still deleted, and lftp still kept old files.

**Is there a list that spares the `HEAD`?** None was found.

| Idea | Why not |
|---|---|
| Sizes and dates in the list, for rclone | It reads only the `href`s, and asks about every name without a last slash |
| A last folder in each list, which fails after a fault. rclone deletes nothing after a failed list | It would catch a gateway that stays dead, but not one `HEAD` that a proxy lost. A filter skips it too. Not built |
| Apache's columns for lftp, with minutes or seconds, in two orders of date | It sent the `HEAD` each time. With minutes it kept an old file and exited with 0. With seconds it emptied its copy, and then failed |

**So neither gets a list now.** They get 403, with the commands to use. Both show only the status line, so the advice is its reason phrase too. The first mend is gone. `rclone copy` is safe and goes too, since the request is the same. Named files can still be copied, and their `HEAD`s fail it rightly.

**The refusal emptied lftp's mirror.** Its first test showed that. lftp enters a folder with a `HEAD`. If that fails, `lftp -c "open URL; mirror --delete"` goes on in `/`, where it found the operator's page, and deleted all that the page does not name. A retired number and `latest` had led there all along.
Now its `HEAD` of a folder succeeds and the `GET` fails, and it gets no `/` either, for caches that turn the one into the other. Behind a cache whose `/` is another site's, it would still mirror that site, and exit with an error only if that has one.

**Caches.** Lists vary by `User-Agent`, and the refusal is `no-store`. A proxy may hide that header or ignore `Vary`, and rclone may be given another name. It compares the media type as written, so a list for a reader that names no HTML has `text/html ; charset=utf-8`. That is legal, wget takes it, and rclone fails with "can't parse content type". Readers that name HTML get the usual spelling, since some installers compare as strictly.
Nothing like it is known for lftp, which under another name can still keep an old file.

`checks/users/test_broken_crawls.py` has each case.
