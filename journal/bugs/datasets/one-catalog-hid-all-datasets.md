# One catalog hid all datasets

**Found by** an independent test: `/d/` gave 503 while any of the 16 catalogs was away.

**Cause.** The list was all or nothing.

**Fix.** It gives what it has, and its link to the next page names the catalogs that did not answer. That page fails until they do. So Python and crawlers get all that is there and then an error, and never a short list that passes for whole. An empty list is still an error.

`dataset list` prints what it has, names a catalog that is away, and exits with 1. S3's list of buckets still fails whole: S3 has no partial failure, and older tools follow no token, so they would take a part for the whole.

Later, a reader that gives `max-buckets` came to count as one that follows tokens, as the API demands. It gets the buckets that are there, and a token that names the missing catalogs, each with the name that it had reached (`test_a_catalog_that_is_away_hides_only_its_own_buckets`). Any other reader still gets all or an error.

**Cost.** A program must heed `next` here too, as in a folder's list.

**Test.** `test_a_catalog_that_is_away_hides_only_its_own_datasets`.
