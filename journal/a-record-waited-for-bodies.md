# A record waited for bodies

**How it showed.** A sweep, at seed 4201524. One holder was dead, and all other peers lost power 34 s after the last other fault. Two slots then waited for the dead one for good.

**Cause.** The two holders that were left had caught up with each other 29 s before the power cut. But each recorded that only once it had every body of the slot, and one was still fetching.
One doubted record counts for nothing, so after the restart the wait was right. It was the record's wait that was needless: it made a window of seconds as long as a repair, which may be hours.

Repair was slow in that seed, at one part of 1 KiB in each round trip of 0.6 s. The fetcher had been frozen with probes under way, which seems to have made the path look shorter. That was left alone, since any thin line does the same.

**Fix.** A holder records that it has caught up as soon as it has, with logs and names on its disk. A running holder already excuses the third on just that.
After a restart one of the two disks is good, so both come to have every name. Neither is sure while it wants a body, so a body that only the third has gets 503. An order from before the restart does not give it up.

The record still waits for bodies in three cases:

- The slot is blank, since the record would end that.
- The process has lost a body, since its name may then be only in memory.
- The rules are older than 3, since older builds know nothing of being sure.

**Tests.** `power-fails-before-the-bodies-have-come.toml` failed on 18 seeds of 18, and now on none. `model/losses.rs` has the restart, the restart that costs the only body in reach, and the first two cases above. The restart's test fails without the fix, and each case's without its clause. The third case has no test.

**Cost.** None in format, protocol or speed. The same record is written earlier.

**Wrong guess.** That safety needed the wait, and that the checker's 30 s of quiet were too short. A script was to show a wrong 404 from an early record beside an order. It got 503, since a holder that restarts after an order counts what it lacks as a later loss. No checker was changed.
