# A tag passed for a number, and `latest` led to a retired version

**Found by** an independent test of datasets.

**How it showed.** After a tag was moved, its file gave 304 for other bytes, and `curl -C -` joined two versions. Between `untag` and `tag` it gave 404. Beside two commits a second with `--keep 1`, 41 of 45 reads under `latest/` got 410.

**Cause.** The route turned a tag into its number before it decided how to answer. And resolving a version waited for the next second whenever its dates were ahead, so a redirect led to a version that had been retired meanwhile.

**Fix.** A tag takes the path of `latest`: its files redirect, it has no HTML lists, and a missing one gives 400. Resolving only notes when its dates will be true. A reply waits for that as it leaves, and only if it may state one.

**Cost.** A tag's reader follows a redirect, and a crawler needs the number.

**Tests.** `a_tag_has_no_bytes_of_its_own`, `latest_leads_to_a_version_that_is_kept_beside_quick_commits`.
