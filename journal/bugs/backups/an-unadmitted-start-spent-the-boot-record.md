# A start that was never admitted spent the boot record

**Who found it.** An independent test of moves, as a regression of [the wait for a knock](images-met-no-knock.md), and then one of the operator's tools, in the last release too.

**How it showed.** One of three peers was dead. Another was killed in the first second of a whole fabric's start, or was started alone and stopped again. Nothing had rebooted, and yet views waited for the dead one.

**Cause.** A start spends the record, and wrote its own only once it was admitted. [That was a choice](../../decisions/views/crash-or-rollback.md), made when the gap was thought to be tens of milliseconds.

**Fix.** A process whose folder matched passes the record on, as soon as its own start is on disk. The next then judges the folder just as this one would have.

- For the vote, the record has the heir's own end of the journal of views, and names the listed process. Each start still spends it, so only one gets it.
- For the slots, it has the earlier process's ends and lists unchanged, so a rollback from before or after the heir shows alike. It also has the last view that those speak for, since the heir may store later ones.
- The heir voids it if it writes to the role journal, finds a bad body, is knocked at by a mover, or has to exit.

A start also spends the record only once it has read its votes, since a live run of random stops then lost it to a stop after 20 ms.

Such a record has its own format number, so an older build takes it for none.

**Not chosen.** Leaving the old record unspent during the wait. The start is in the journal by then, so that no longer matches. Passing it on only during the wait for a knock, which was built first: the simulator never waits, so no sweep would have tried it.

**What stays.** A kill during the first sync of a start costs the record. One just after the admission, before the slots are taken up, [leaves those in doubt](../repair/record-of-an-unread-journal.md).
An independent test found that a record names only its writer and the process that this saw listed. An heir between them may have been admitted unawares, and the vote is then doubted. Accepting every start between the two should mend that, and has yet to be swept.

**Tests.** `crashes_during_the_wait_for_a_knock_leave_a_boot_record` and `an_old_folder_that_has_met_a_knock_leaves_no_boot_record` in membership's `moves.rs`. In `wire/stops.rs`, `holders_that_are_killed_while_they_wait_for_a_knock_need_no_order_beside_a_dead_one` and `a_record_that_was_passed_on_still_shows_a_rollback`.

**Cost.** None.
