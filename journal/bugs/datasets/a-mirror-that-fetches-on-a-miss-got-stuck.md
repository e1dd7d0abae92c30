# A mirror that fetches on a miss got stuck

An independent check found two ways to stop [such a mirror](../../decisions/disks/fetching-on-a-miss.md) for good. Looking for their kind found four more.
The rule that failed is the same in all: *what the dataset has under `latest/` is only a cache, so it may never keep a read from the origin.*

| What happened | What readers got | Now |
|---|---|---|
| Its only version was retired | 410, or 401 | A read of `latest` has the mirror make an empty version, and goes on |
| A folder became a file | The old list, or 400 | A kept folder is checked like a kept file, and is served only if the origin has no file there |
| A file became a folder, at nginx | **The old file, for ever** | The redirect to `d/` was taken for an outage. It is now the origin's word that it has a folder |
| Somebody else made the latest version | **Old files until the next miss, and 404 in that version for what was not fetched** | The catalog remembers that a mirror has committed, where gateways had asked who made the version |
| A file's record made room after a folder had taken its path | The whole folder was deleted, and fetched again | A deletion spares a folder |
| A list was asked of a path that was kept as a file | 404 | 400, as for any path that is not kept |

Only a redirect that adds a slash to the same name means a folder. One to `/login/` is still an outage, or it would delete kept files.

## Access after a retirement

A dataset with no version is private, since whoever uses the name next has not asked for more. A mirror's next commit came to the same rule, so a whole mirror also turned private.

| Option | Verdict |
|---|---|
| Refuse to retire a mirror's last version | Retiring is the one command that empties it |
| The mirror keeps `--public`, and gives it with each commit | It would undo a later `dataset set --private` |
| **The catalog notes that it was public, and only a mirror that has succeeded before takes that up** | A new mirror or a publication under the name begins private |

## What it costs

A read of `latest` that ends in 401 or 410 resolves the name once more. A dataset that a mirror has ever committed to costs one read of the role for each read under `latest/`, even after `mirror remove`.
The records of files that went with a retirement or a folder stay until they make room or are read, so `mirror list` counts them. They are the oldest, and go first.

**Tests.** The last five in `checks/users/test_misses.py`, and the sweeps' `on_miss`.
