# Lists did not follow links

**How it showed.** `rclone sync` over `/d/` saved a link to a folder as a file that held its list. `lftp mirror` followed a link to a parent for ever. `aws s3 sync` left out links, and names that are not UTF-8. All that ended, ended with 0.

**Cause.** HTML named a link without saying what it led to, and S3 skipped what it had no key for.

**Fix.** `Links`, in the core, shows a version as `find -L` does, and both doors use it. A link to a folder is listed with a `/` and served in place. A folder that the path has passed already is left out, which ends every loop, mutual ones too. That needs no redirect to the real folder, and so [no guess about wget](wget-copied-nothing-from-a-link.md). An S3 listing fails on a name that it can't give.

**What was not obvious.**

- A link is stored under `a`, but as a folder it sorts under `a/`, after `a-` and `a.b`. S3's keys must be in order, so such links wait on a stack. A page that begins at `a.b` looks up the names that it begins with.
- Folders are told apart by their real paths, since equal folders have one hash.
- A folder's count of files leaves out links, so only a look inside tells whether it has a key.
- 60 folders with two links each to the next make 2^60 paths and no key. So one page may pass 20,000 names through links.
- A prefix may lead through a loop. It is then listed, since an empty list would empty a mirror.
- Each link is a lookup, and each lookup decoded its pages anew. The last 16 are now kept.

| Option | Why not |
|---|---|
| Escape a name that is not UTF-8 | botocore decodes it to U+FFFD, so two names can become one |
| List a link that leads nowhere | wget then exits with 8, and S3 has no size to state |

These were reasoned, not built.

**Cost.** A mirror holds a linked folder twice. What lies behind a link has its version's date, so a sync by dates fetches it again for each version. The limit of 40 links is now for each name of a path. `Datasets::follow` has given way to `Datasets::links`.

**Tests.** `links_are_listed_as_find_lists_them` draws 60 trees and compares with the real `find`, for any prefix, delimiter and start. `test_mirrors_follow_links_as_find_does` runs five tools.
