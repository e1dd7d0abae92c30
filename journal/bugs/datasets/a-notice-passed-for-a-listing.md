# A notice passed for a listing, and a listing for a notice

**Found by** an independent test of how mirrors judge origins.

**How it showed.** nginx sent one folder to `/maintenance/`, which linked home and to a status page. The run succeeded, with that page in place of the folder's files.
A mirror of a Selvedge gateway failed for good at an empty folder.

**Cause.** A link to `/` counted as a listing's link to its parent. A `<title>` counted as a notice's text.

**Fix.** Neither counts. "Parent Directory" marks a listing, so those of Apache and IIS need no title.

**Tests.** `test_odd_origins.py`.
