# Writes waited for a holder on a thin line

**How it showed.** With one of three holders on a line of 2 Mbit/s, all of a site's writes stood still for a minute, in 7 of 12 simulated seeds. The simulator's check of its preload found it.

**Causes.**

- A writer gave its one copy to the thin holder, which had a minute of other chunks to spread, and said all the while that its queue was moving. The writer had no reason to turn to another.
- A fast holder stalled as well. Its third copies for the thin one were all that its line carried, so the line's window shrank to that speed. They were also its oldest transfers, so they took all the room, and no part ever showed that the line was fast.

Two more faults failed the reads that followed, at the thin site, whose own holder was catching up and refused them again and again.

- After 32 refusals a read counted as one that keeps beginning again, and its parts were no longer progress.
- Each such request ended the read's wait in a moving queue, and the time since that queue's last move was charged to its 10 s.

**Fix.** A write that has no part under way, and has sent nothing for 5 s and four times what its line needs for the chunk, turns to a holder for which it has no queue. Only the holders' own acknowledgements count, as before.
Once a second, a line's window lets one part go to an idle destination. A read's parts are progress until it has thrown some away, and repeated requests don't end its wait in a queue.

**Tests.** `no_sites_writes_wait_for_a_holder_on_a_thin_line`, where the fast sites now finish within 14 s. Each rule has one of its own: `a_write_turns_to_another_holder_if_the_first_keeps_it_far_longer_than_a_copy_takes`, `its_backlog_keeps_no_later_transfer_from_another_destination`, `a_read_that_is_refused_many_times_midway_outlasts_its_budget_once_it_moves_again` and `a_read_may_wait_in_a_moving_queue_while_a_holder_of_its_site_keeps_refusing_it`.

**Cost.** A write that turns sends its chunk again. A full line carries up to one part a second out of turn. No format or message changed.

**Wrong guesses.**

- Letting one late write at a time try another holder, and the rest follow if that was four times as quick. Without the other fixes, 4 of 12 seeds still failed, and the thin site's own writes took up to 419 s, not 230.
- Leaving a third copy to repair once it had waited 5 s. Half of the seeds still stalled, and repair took longer.
- Turning to another holder while parts were still under way. In `thin-writers.toml` a write gave up most of an upload, and then failed.
- Sending third copies after all other writes was not built. On a line that stays full, chunks would be left with two copies.

One more read was refused in seed 24, which [had its own cause](a-read-that-lost-its-source-ran-out-of-time.md).
