# Two excuses were wider than their reasons

A review of the checkers found both by reading. No run is known to have needed either.

**One sleeper counted.** A replaced holder that was frozen [goes on acknowledging as it wakes](../../reviews/three-fresh-seeds-were-traced.md#9612670-61-writes-could-not-be-read), so its loss may excuse an unreadable chunk. But one such holder can't complete a write. With one lost present holder it made two, which would have excused a real loss. Sleepers now count only where two of one set of holders woke.

**A refused revocation counted.** A revoked peer hands nothing over, so it is taken for lost. The checkers learned that from the list of faults, which has the order whether or not the fabric took it. It is refused while the peer may have an only copy, and such a peer goes on serving. They now learn it from the views.

`replaced_holders_that_wake_excuse_a_write_only_in_pairs` and `a_revocation_that_was_refused_excuses_nothing` have a history on each side of each rule.
