# An old `declare-lost` gave up what the peer stored later

**How it showed.** A running peer was named, as the manual advises after a wipe. Minutes later its reads failed for a while and another holder was wiped. 30 of 30 chunks were lost.

**Cause.** The mark lasted until the peer went down, and any later trouble with its disk counted as accepted.

**Fix.** A peer is given up only if it was out of reach at the order, and only until that changes. Meanwhile it acknowledges no chunk.

**Test.** The three `old-order-*` regressions, and `named-while-failing-and-stores-more`.

**Cost.** A disk that recovers and fails again must be named again. View rules 3.

**Wrong guesses.** Ending the order when the disk's condition changes was not enough: a disk that can't read may still write, and went on acknowledging.
