# A process that ended while it loaded its disk left a false boot record

**How it showed.** An independent tester on live peers restarted two peers twice in a row, beside a third that had long been dead. The second restart came while they replayed their role journals.
Both then said that the folder was not as the last process had left it, and every slot waited for `declare-lost`.

**Cause.** The boot record is written as soon as a view admits the process, for the sake of its vote. The role journal's end was still that of an empty one.
The next start took the difference for a rollback, and voided its records of catching up, which a loss of power would have left alone.

**Fix.** A record that has no journal end and trusts no slot says nothing of the journal. The slots are doubted, as after a reboot, and their records of catching up stand.

**Test.** `holders_that_end_while_they_load_their_disks_need_no_order_beside_a_dead_one` in `peer`'s `wire/stops.rs`, for a kill and for an orderly stop.

**Cost.** None. The record's format is the same.

**Not done.** The process could pass on its predecessor's list of trusted slots. But a record speaks only for the views that its writer had seen, and this one's views go further than the list does.
So a holder that goes away during such a double restart is waited for, as after a reboot.
