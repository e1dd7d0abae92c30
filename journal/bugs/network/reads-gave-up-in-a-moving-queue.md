# Reads gave up in a queue that moved

**How it showed.** `sim --drawn 11372` has a site without UDP, 280 ms away, with 2% loss, where a link carries about 35 kB/s. Acknowledged chunks could not be read back ("still catching up"), and the audit said that repair had stalled. Nothing was lost. 020da4d fails its seed 3 with 636 unread chunks.

**Causes.**

- Time in a moving queue was free only on a request's first try at a holder. A read that had been refused once, and then got its first part, ran out of time while it waited to ask for the second.
- Parts counted as progress only within an operation's first 32 requests. A holder that is catching up refuses at once, and can use those up before the first part comes.
- A part that its holder had sent could wait over 10 s behind others on the link, and that time was never free.
- The failure named the last refusal, though another holder had begun to send.
- Repair had not stalled. The audit compared only the words for its obstacle, which stay the same during a long move.

**Fix.** Waiting for the next part is free on any try, and so is waiting on a link that brings other bodies. The 32 requests count from the first part, and a new part clears the last refusal. The audit goes on waiting while bodies arrive at the rate that recovery demands. A real stall still fails once they stop, or after 30 minutes.

**Tests.** `a_read_that_was_refused_once_may_wait_behind_older_ones_as_long_as_they_move`, `a_read_that_was_refused_many_times_outlasts_its_budget_once_it_moves`, `chunks_that_are_on_their_way_may_queue_on_a_link_as_long_as_it_moves`, `a_move_that_takes_ten_minutes_at_the_speed_of_its_line_has_not_stalled`.

**Cost.** A transfer that keeps beginning again has a few more tries. A part that a busy holder announced and dropped can cost its read up to 5 s more.

**Not changed.** On such a line the window can grow to over ten seconds of what a link carries, so reads are slow, and holders may refuse some as busy.

**Wrong guess.** That repair crowded the reads out. They fail with the line full of other reads too.
