# A mirror's orders waited for its next commit

**Found by** independent tests of datasets, and of mirrors against real servers.

**How it showed.** A removed mirror's last commit retired what was published afterwards. `mirror add --private` left a dataset public, and a run undid `dataset set --private`. `add --on-miss` over a published name retired all its versions.
After a change to a whole mirror, or `remove`, a path that had never been fetched gave 404. A whole mirror that became an on-miss one kept all its files, whatever `--max-size` said.

**Cause.** Only the mirror knew its epoch, and its settings rode on later commits. Whether a version was partial was asked of the present plan. The size was counted from records, which a whole mirror's files don't have.

**Fix.**

- The catalog holds the mirror's generation. `add` and `remove` raise it and apply the settings in one turn, and a commit of another generation is refused.
- A job outlasts `add` for the same origin, so that a long first run is not lost. A fenced commit leaves it its work, and one that had won the race ends it, since its draft is spent.
- A version records that it is partial. Every absent path of such a version gives 400, unless the origin has said that it is absent.
- Without `--keep`, a miss retires only the versions of misses.
- A commit of misses that finds its tree too large goes through the tree, 256 files a commit, and takes out those with no record first.
- A mirror of the last release tells its catalog at its first start, which applies a pending `--private` and marks its versions.

**Cost.** `add` and `remove` need the catalog. Cutting a large tree down makes a version for each 256 files.

**Tests.** `mirrored.rs` among the tests of trees, and the first two of `test_mirror_roles.py`.
