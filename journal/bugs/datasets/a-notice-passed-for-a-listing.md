# A notice passed for a listing, and odd files for notices

**Found by** an independent test of how mirrors judge origins.

| How it showed | Cause | Fix |
|---|---|---|
| nginx sent one folder to `/maintenance/`, which linked home and to a status page. The run succeeded, with that page in place of the folder's files | A link to `/` counted as a listing's link to its parent, and the second proof was sought under the redirect's target | That link counts for nothing, and "Parent Directory" marks a listing. A file is absent only if its own address says so too |
| A bucket listed a new object, and its proxy gave a notice or the old one with 200. That was kept | Nothing compared a body with its row | A body of another size than its row must be newer than that |
| A folder whose only link had `rel="next"` was left out, and such a link to a PDF was a fault | Each was taken for a page of the listing | It is a folder if it has names of its own. Data is no page |
| `README?dl=1` was left out, beside `a.csv?dl=1` | Only names of data could have a query | So may any name whose query has the same words as theirs |
| A Selvedge gateway with an empty folder could not be mirrored | Its `<title>` counted as a notice's text | It does not |
| `a.tar.gz.md5` stopped a mirror of Apache with `AddEncoding` | Apache goes by each ending, and the mirror by the last | It goes by the last that names a coding |
| A template in SeaweedFS stopped a mirror, as did `.xht` at Apache | Both are HTML under a name of data | A bucket's object has any type, if it has a tag and S3's headers. `.xht` is a page's ending |

**Cost.** A file that leaves a redirected folder takes one more request.

**Still open.** Over HTTP, nothing tells stored HTML under a name such as `.jinja` from a notice in its place. The run fails and names the file.

**Tests.** `test_odd_origins.py`.
