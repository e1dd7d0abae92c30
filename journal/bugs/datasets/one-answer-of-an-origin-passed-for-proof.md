# One answer of an origin passed for proof

**Found by** independent tests of mirrors against nginx, Apache, Python's server and stand-ins for buckets.

**How it showed.** An `index.html`, a 404 for an unreadable folder, a redirected folder or a second page made files leave a mirror, which reported success.
A maintenance page, a cut body and gzip were kept as the file. A key beside its own prefix vanished. Balanced servers, addresses signed for `GET`, a busy file, Google's namespace, temporary keys and a host with no CA certificates were refused.

**Cause.** Any HTML or a 404 was a whole listing, and either a listing or a 404 alone deleted. Two judges of a body differed, and both let a validator or a failed `HEAD` decide.

**Fix.**

- A file leaves if its listing omits it and a `GET` of its address gives 404 or 410. A bucket's listing is enough, and so is either sign under `--allow-shrink`. A folder that gives 404, or a page with no names and no sign of a listing, is a fault.
- Listings follow `rel="next"`, `Link` and queries that page. Names keep the addresses that redirects and `<base>` give them.
- `fetch.rs` judges for both sorts of mirror. A body counts if it has the stated length and the file has not changed, or if two reads agree. Chunks are not trusted as framing, since a proxy ends them properly when its own upstream is cut.
- A pass is steady if it changed no *bytes*, so times that differ between servers end no run.
- A coding, a redirect to a page of another name, and HTML under a name such as `.csv` are faults.
- A bucket's listing is read by local names. Before a key is called absent, its prefix is listed.

**Cost.** One request for each file that leaves. A changed file of no stated length is read twice, unless `HEAD` states it. An unchanged file costs what it did, and its mark in the tree is the same, so no mirror fetches again after the upgrade.
A miss that is absent takes two requests, or three at a bucket. An origin whose times vary makes a version at each run. One folder with an index page and no links stops a mirror, as a forbidden one does.

**Not chosen.** Undoing gzip would mirror more origins, but then no stated length is the file's. Following every link that has a query would make files of search pages, so only names of data may have one.

**A wrong guess.** The hostile origin's "connection closed" looked like its own fault alone. It had closed an idle connection, as any server may, so a request is now sent once more.

**Tests.** `test_hostile_origins.py` draws bearable habits beside each harmful one. The sweeps' origin cuts bodies, hides a name, varies its times and denies files to a look.
