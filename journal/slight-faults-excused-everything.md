# A slight fault excused everything

**How it showed.** With a lasting loss of 0.1%, three stopped peers gave "76 writes, lost 76; ok: every promise held". A disk that was 1 µs slower made failing seeds pass.

**Cause.** Any impairment took a peer out of the connected ones. With half of the peers so, nothing was demanded at all.

**Fix.** Only a fault that can stop a peer counts, and only one that can stop reads excuses an unread chunk. Every excuse is counted in the report, whose last line changes.
Lifting lasting faults before the recovery lost: it would never test a fabric that has to live with them.
The thresholds are judgement. Six peers passed just under each of them, on three seeds.

**Tests.** `only_a_fault_that_can_stop_reads_excuses_an_unreadable_chunk`, `slight_faults_on_every_peer_do_not_excuse_a_missed_view`.

**Cost.** A scenario that passed by such an excuse now fails.
