# Telling a crash from a rollback

Any restart without an orderly stop put the disk in doubt, so one crash beside one absence stopped a slot.
In `churn.toml` a role had no owner for up to 75 s while two sound holders ran. A peer now keeps a [boot record](../../../docs/membership.md#the-boot-record).

## Choices

Only one design was built.

- **It names what the stores found, and has no checksum of each file.** A journal is a chain, so its last batch and that batch's checksum name its history.
  A segment's number is not used twice by a process, so its durable end is enough. A sync costs one write of 192 bytes to shared memory.
- **It lists the trusted slots.** Matching files alone would trust a restored holder that crashes before it has levelled.
  `model/crashes.rs` plays that schedule, and the sweep catches `record-trusts-all` and `record-ignores-files` within 11 seeds.
- **A slot is listed only once the journal holds what earned its trust,** and is taken off before its data goes.
- **An older stop token counts for nothing** once a later process is known to have run. Its list of slots may be the last thing in the role journal.
- **A start spends the record.** Handing it on would also cover a process that crashes before it is admitted, but a record would then speak for two processes.
- **It is named after the folder's inode, in `/dev/shm`.** That needs no setup, and a copy of the folder never gets it.

## Results

`churn.toml` simulated on the plain network, at a tenth of its load. The second build also has [probes](dead-or-paused.md) and other changes, so the gain is not the record's alone.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Longest time without an owner, before | 42 s | 74 s | 75 s | 74 s | 21 s |
| Now, apart from forced waits | 1.6 s | 1.3 s | 1.3 s | 1.3 s | 1.2 s |
| Longest forced wait | 27 s | 25 s | 2.8 s | 4.9 s | 6.1 s |
| Failed requests, before | 93 | 204 | 79 | 79 | 18 |
| Now | 31 | 90 | 13 | 36 | 7 |

At full load, seed 1 went from 791 failed requests to 298, and 1.2 s apart from forced waits.
Live, with 100 peers on the ordinary network and fewer faults, the longest gap was 2.3 s, or 1.2 s apart from forced waits, and 8 requests failed.
When every process of 3, 5, 9 or 20 was killed and all but one came back, all 60 roles served a minute later. Before, 14 to 60 of them waited.
