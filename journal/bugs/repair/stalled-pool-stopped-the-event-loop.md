# One read on a stalled pool stopped the event loop

**Who found it.** An independent review of the design, on a paused mergerfs.

**How it showed.** After one chunk read, `/healthz` and calls hung, and the peer was `down`, not `disk_stalled`.

**Cause.** Before a read from the page cache, the loop asked `fstat` whether the file still had a name. FUSE sends that to its daemon.

**Fix.** The loop asks only after the read has succeeded. FUSE refuses a read that may not wait, so it is asked nothing else. That needs no list of file systems.

**Test.** `a_read_from_a_stalled_pool_does_not_hold_its_caller`.

**Cost.** None.
