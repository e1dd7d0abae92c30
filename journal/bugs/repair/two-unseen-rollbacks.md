# Two unseen rollbacks

[An earlier entry](two-lost-disks-gave-404.md) left this open. Two holders acknowledge a chunk while the third is down. Both then reboot with disks from before the write, and the chunk gives 404.

## What is fixed

If the third had returned and learned the name, it gave that up in silence, as it does the name of an unfinished write. But it had heard more than a name: the body was durable on a fellow's disk. A comparison now says which bodies its sender lacks, and the learner remembers the others until they have come. If nobody has one later, the loss is listed. It says so in its own answers too, or the other two would give the name up and deny the chunk before the view lists it; a first version did just that.

An unfinished write is listed only if a disk really forgot its body, and no two holders are sure. The cost is a byte for each list of names. The test is `two_unseen_rollbacks_are_a_loss_if_the_third_holder_has_heard_of_the_chunk`.

At first that memory held 262,144 names and ended with the process, so the chunk gave 404 if the third holder rebooted with the others. Storing it was thought to need a new kind of record. But segments have one that says "this body was durable, and is not here", for rot, and it outlasts compaction. A learned name now gets that record, in the same write, and the list in memory is gone. At first it cost a byte for each name. That shifted every schedule, and `very_thin_lines_are_free_again_after_a_flood_of_small_chunks` failed, as its scenario already did on 5 seeds of 30. The record now has a tag of its own and its old size, which does not mend that. The test is `what_the_third_holder_has_heard_outlasts_its_reboot`.

## What no protocol can fix

If nobody else heard of the write, every disk and process is exactly as it would be had the write never been sent. In that run 404 is right, so any rule gives 404 in both. Only a third acknowledgement would help, and writes would then stop whenever one holder is down. `beyond_the_assumptions_two_unseen_rollbacks_hide_a_chunk_that_nobody_else_has_heard_of` shows it.

Asking all three holders before a 404 would add nothing. A rollback is unseen only across a reboot, and two holders that have rebooted deny no chunk until they have taken the names of the third, if that is up. In the test all three are up for 20 s before the read, and none has the name. A witness outside the slot would only move the case to one more rollback, and a fabric of three has none.

## Its relatives

These were checked by reading, and are as the manual says.

| Case | Finding |
|---|---|
| Segments lose their markers too, on two holders that reboot | For the chunks it is a rollback, so both sections above apply |
| Rot on every holder within 12 s of a power cut | A bad body in a last batch is what a torn write leaves, and a power cut tears one on all three at once. To tell them apart takes a second sync before each acknowledgement |
| Two holders lose files, and the third has everything | The third can't know that it missed no write, so the slot is rightly listed |
| `healthy` while a late peer lacks a record | [Fixed before](../checks/health-missed-three-things.md#first-comparisons-that-have-not-begun) |
| An idle peer's pool has one dead branch | Still unseen until a write, a read or the scrubber meets it. The probe reads one file |
