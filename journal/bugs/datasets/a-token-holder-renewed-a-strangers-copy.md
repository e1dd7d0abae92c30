# A token holder renewed the strangers' copy in a cache

**Found by** an independent test of the clients.

**How it showed.** Behind nginx, a dataset turned private. After each read of a file with a token, strangers got that file for 5 s.

**Cause.** nginx revalidated its public copy with the token holder's request. It takes no header from a 304, so it renewed the copy as public.

**Fix.** Files under `/d/`, and public reads of chunks and files, have `Vary: Authorization`. Only a stranger's request can then renew the strangers' copy. S3 needs none, since it serves nothing private, and each signature would miss the cache.
Giving no 304 for private data would also do, but every browser would then fetch it whole each time.

**Cost.** A cache keeps one more copy for each token.

**Test.** `test_a_token_holder_renews_no_strangers_copy_in_a_cache`.
