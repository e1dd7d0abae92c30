# A slight fault excused everything

**How it showed.** With a lasting loss of 0.1%, three stopped peers gave "76 writes, lost 76; ok: every promise held". A disk that was 1 µs slower made failing seeds pass.

**Cause.** Any impairment took a peer out of the connected ones. With half of the peers so, nothing was demanded at all.

**Fix.** Only a fault that can stop a peer counts, and only one that can stop reads excuses an unread chunk. Every excuse is counted in the report, whose last line changes.
Lifting lasting faults before the recovery lost: it would never test a fabric that has to live with them.

The first thresholds were guesses, and still too wide. These were measured with every excuse off, on 24 seeds each of 3 and 6 peers, with the fault on a third of them and on all, beside a kill, a join and a wipe.

| Fault | All passed at | First failures at | Excuses from |
|---|---|---|---|
| `lossy` | 14% | 19%, on all peers | 15% |
| `slow_disk` | 1.4 s | 1.9 s | 1.5 s |
| `failing_sync` | 9% | 19%, on all peers | 10% |
| `failing_reads` | 29% | 45%, on all peers with 1,000 chunks | 30%, and unread chunks from 60% |

Failing reads were first excused from 60%. With more data, disks that go on failing fewer lose bodies as fast as they fetch them, and health rightly never says that all is mended.

A small disk excuses only once the simulator sees it run short of room. A frozen peer's verdict on health is excused only for the time that it lost, and one that was suspended not at all.
The excuse for NAT stays: it covers only a joiner or a client that can dial no member, which is a documented wait.

**Tests.** `only_a_fault_that_can_stop_reads_excuses_an_unreadable_chunk`, `slight_faults_on_every_peer_do_not_excuse_a_missed_view`, `a_fault_that_stops_no_peer_excuses_nothing`, `a_small_disk_excuses_nothing_while_it_has_room`.

**Cost.** A scenario that passed by such an excuse now fails.
