# Mixed builds never gave a name up

**How it showed.** With one or two of three peers upgraded, a rotten unfinished write kept the fabric degraded. A rolling upgrade waits for `healthy`, so it could not go on.

**Cause.** The older build can't read `Lacking`, and the newer one ignored the epoch in `Unserved`.

**Fix.** A peer whose build knows no rules 3 gets `Unserved`, with an epoch only where its weaker test can't go wrong. Its own epoch is taken as "no bytes", and never as sureness.

**Test.** The last two tests of `tests/repair.rs` in `core/chunks`.

**Cost.** Until the upgrade ends, the older peers keep their old faults.
