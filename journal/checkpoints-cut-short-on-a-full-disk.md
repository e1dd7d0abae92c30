# A full peer that is killed in a checkpoint may never make another

**How it showed.** In a full fabric, a restarted peer stayed behind with its roles for good, and health said so.

**Cause.** The reserve has room for one checkpoint of the role journal. What an unfinished one wrote stays in the journal, and a start writes the last batch again, 460 kB in that run.
The next checkpoint then does not fit, so the journal never shrinks, and the peer refuses role records. The repeated batch also ignores the peer's size, which it exceeded by 48 kB in another run.

**Open.** Later records follow the unfinished checkpoint in the same chain of batches, so it can't just be removed. Proving the last batch in place would save only the repeat.
The two `known_issue_a_full_peer_*` tests in `sim`'s `sizes.rs` show both, on a peer of 6 MiB.

**Cost.** Nothing is fixed yet, so such a peer's roles lack its copy.

**Wrong guess.** That the check of health only lacked an excuse for a full peer. The peer had written its own way out of the reserve.
