# wget copied part of a version, and links gave other files

An independent test of the clients found that the manual's `wget -r` stopped after 5,000 names with exit 0, and that a link through another link gave a different file than on a disk.

**Causes.** wget goes five levels deep, and each page of a folder is one. Links were left to the client's handling of `..` in URLs, which knows nothing of links.

**Fix.** The manual's command has `-l inf`, and a numbered version. `Datasets::follow` resolves links in the tree as Linux does, also in the middle of a path.
A folder's first page links to each later stretch of its tree, so width no longer needs the flag. Depth still does. An unpaged list would let one anonymous request read a million entries.

**Wrong guess.** The first fix redirected to the resolved file. The new test showed that wget then saves it under the link's name only, and leaves the file itself out, with exit 0, as it always had. So a file is served in place, and only a folder is redirected to.

A second independent test found that wget could save a listing over a published `index.html`. Listings now name themselves, which the manual's `--content-disposition` heeds. Links with a query would have needed no flag, but other crawlers may skip those.

wget saves the names `a b` and `a%20b` as one file. It does so from Python's `http.server` too.

**Cost.** Up to 40 links are read for one request.

**Tests.** `links_lead_where_they_do_on_a_disk`, and the tests of wget in `test_mirrors.py`, which take the command from the manual.
