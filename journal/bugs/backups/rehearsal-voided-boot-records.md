# A rehearsed restore voided the real peers' boot records

**Who found it.** An independent test of suspected losses, on real processes.

**How it showed.** After a rehearsal on the same machines, one real peer's crash counted as a reboot, and views waited for a dead third.

**Cause.** The link that names a peer's last folder was keyed by fabric and name alone, so the rehearsal made the real folder look left behind.

**Fix.** `restore` leaves a random number in the file `LAST-RESTORE`, and that is part of the key. A rehearsed peer that starts on an empty folder has no such file, and still costs its real twin the record.

**Test.** `a_rehearsed_restore_leaves_the_real_boot_records_valid`.

**Cost.** One small file in each restored folder.
