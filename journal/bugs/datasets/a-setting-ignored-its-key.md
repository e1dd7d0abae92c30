# A setting ignored its key

**Found by** an independent test of the clients.

**How it showed.** `PATCH ?public=true` had an `Idempotency-Key`. Somebody else made the dataset private, and the retry made it public again.

**Cause.** Only calls and publications read that header.

**Fix.** It gets 400, as a draft and a commit do, and the error names `?revision=N`, which makes a retry safe. Receipts for settings were not built, since that does the same job. A retirement needs neither, as no number is used again.

**Cost.** A client that adds a key to every change must leave it out here.

**Test.** `a_setting_takes_no_key_that_it_would_forget`.
