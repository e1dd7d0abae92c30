# A record waited for bodies

**How it showed.** A sweep, at seed 4201524. One holder was dead, and all other peers lost power 34 s after the last other fault. Two slots then waited for the dead one for good.

**Cause.** The two holders that were left had caught up with each other 29 s before the power cut. But each recorded that only once it had every body of the slot, and one was still fetching.
One doubted record counts for nothing, so after the restart the wait was right. The record's own wait makes a window of seconds as long as a repair, which may be hours.

Repair was slow in that seed, at one part of 1 KiB in each round trip of 0.6 s. The fetcher had been frozen with probes under way, which seems to have made the path look shorter. That was left alone, since any thin line does the same.

**A fix that was undone.** A holder recorded that it had caught up once logs and names were on its disk, unless the slot was blank, the process had lost a body, or the rules were older than 3. A scenario that had failed on 18 seeds of 18 then failed on none, and 230,000 random schedules of the model held.

An independent tester on live peers then lost an acknowledged chunk with it, in 6 of 6 runs. A holder was killed before it had synced a segment, and its syncs failed after the restart. It listed the chunk's name, which only the page cache had, and recorded its catching up.
Both holders lost power, and the other lost its segments. The chunk got 404, and a move deleted the third holder's only copy. The model's crashes drop what is not synced, so it could not show that.

A fourth exception closed that case. But the wait costs only time, and the early record had needed four exceptions to be safe as far as anyone had looked. So the record waits for bodies again.

**The fix that stayed.** The exceptions were two rules. A record says that the names are on the disk, and the store can say when that is so: nothing of the slot waits to be salvaged, and it has met no damage (`has_synced_names`). A name from the page cache waits to be salvaged until it has been written again. And a record that would also end a loss, or a refill's doubt, waits for the bodies. Peers of older rules no longer run beside these. A learned name now [records that its body existed](two-unseen-rollbacks.md) too.

To record only the logs' catching up was not built, since the slot's 404s and moves would still wait.

The tests are `two_holders_restart_without_the_third_although_a_body_had_yet_to_come`, the scenario `power-fails-before-the-bodies-have-come`, and for the page cache `names_of_a_last_batch_are_not_synced_until_they_are_written_again`. It costs nothing.
