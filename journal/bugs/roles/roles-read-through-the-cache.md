# Audits read through the cache

**How it showed.** An independent tester saw by reading that Lanternway's audit takes a successful `get` for proof that a chunk is stored. A simulation confirmed that a role's reads were served by its site's cache, which may have a chunk that no holder has.

**Cause.** A role had no read that passes the cache by.

**Fix.** A role's `get` always asks the holders. Roles act for good on what they read, as the indexer does when it accepts a manifest.

**Lost.** A second method for audits: it needs a new effect in roles' logs, which older builds can't read.

**Test.** `a_role_reads_from_the_holders` compares the traffic between sites with and without caches. No chunk was destroyed under a live audit.

**Cost.** A role's repeated read crosses sites if no holder is at its own. In that test, three reads of a file move 4.9 times its size between sites, where they moved 3.6.
