# A repeated write awaited no receipt from a holder that had returned

**How it showed.** A sweep, at `sim --drawn 415148`: a holder lacked the third copy of a chunk for 16 s, and health did not name it.

**Cause.** A holder follows each chunk until the holder before it in the ring has sent a receipt. The chunk was first stored while a holder was out of that ring, and then acknowledged in a later epoch.
The entry of the first write was still there, so the second added nothing, and nobody waited for the holder that had missed both.

**Fix.** A write in another epoch adds that epoch's ring to the entry. The added peers are asked before they are named.

**Test.** `a_holder_that_was_down_at_a_chunks_first_write_owes_a_receipt_for_the_second` in `peer`'s `wire/health.rs`.

**Cost.** Eight bytes for each chunk that is followed. No format or protocol changes.
