# A full peer that was killed in a checkpoint could never make another

**How it showed.** In a full fabric in the simulator, a restarted peer stayed behind with its roles for good, and health said so. The simulator's check of health found it.

**Cause.** The reserve has room for one checkpoint of the role journal, and a crash left three things in it: what the unfinished checkpoint had written, a torn batch, and the last whole batch, which a start wrote again (460 kB in that run).
The next checkpoint then did not fit, so the journal never shrank, and the peer refused role records. The repeated batch also ignored the peer's size, which it exceeded by 48 kB in another run.

**Fix.** Later records follow the unfinished checkpoint in the same chain of batches, so it can't be removed. It is used instead.

- Replay notes, for each role, seal and fence, the last file from which a start would get all of it. A peer that is short of space takes the best file for a checkpoint's first, and writes what the files from there on lack.
- The keys that changed during a role's copy are taken from the journal's entries, and no longer from the log's tail. So a copy goes on in the middle of a role after a restart or a rewind.
- A batch that can't be spared is proven in place and not written again. A large one begins a file, which is removed if it is torn.

**Tests.** `a_full_peer_that_is_killed_in_checkpoints_catches_up_and_stays_within_its_size` in `sim`'s `sizes.rs` runs 400 seeds, of which 148 broke a promise before.
`local_store/crash_tests.rs` kills or cuts the power 45,000 times amid every kind of entry and failed syncs, and compares each start with what was durable. Its second test allows the room of one checkpoint.
Each of six parts of the fix was taken out in turn, and one of the two failed. Neither noticed the sync of the resumed file's name, so `a_checkpoint_can_be_resumed_in_a_file_that_was_never_synced` checks that.

**Two more of the kind.** A sweep of the fix, with 400 variants of that scenario, still failed in 9, where 54 had failed before it.

- A peer that had fallen behind wrote a role's whole copy whatever the room, and each crash left part of one. Its journal then had no room at all. A copy now waits until it fits as any record must.
  That alone left some copies waiting beside garbage, so a checkpoint begins if it would make the room. `full-peer-loses-power-while-it-copies-a-role.toml` in `scenarios/regressions` failed in 12 of 16 seeds, and now in none of 120.
- After a failed sync, every start tried to prove the batch's first copy, and then wrote one more. It now proves the last: `a_batch_that_was_written_again_after_a_failed_sync_is_proven_where_it_lies_now`.

**Open.** One of the 400 variants still fails, and one seed in 40 of another. In the one that was traced, the copy did not fit beside the room for compaction, so it waits until something is deleted. That variant passed before copies waited.
`a_full_peer_that_keeps_losing_power_finds_the_room_to_copy_a_large_role` showed it. Its 1,000 seeds pass since a
full disk drops the cut-short copies of sound bodies, though the seed that failed was not traced.
The copy could have its room only from what is kept for compaction, or from the peer's own older copy. A crash would then leave a disk that can't carry out a deletion, or one that has lost records which it acknowledged. Waiting costs only the third copy's being current, and health says so.
Two variants with drawn tunings also fail in 2 to 4 seeds of 100. In the one that was traced, a checkpoint did not fit after all and the journal took nothing more. It wrote 250 files of about 5 kB, and a size counts whole blocks of 4 KiB, which the budget does not foresee. The usual tuning has files of 8 MiB.
That was [fixed later](role-journals-that-could-not-shrink.md).

**Cost.** A start waits for the first survey of the disk before it opens the role journal, and keeps a table of the roles until it is admitted. A full disk has more and smaller files. No format or protocol changes.
A torn batch under 16 KiB stays until the next checkpoint. If the last batch can't be proven in place, because its sync or read fails, it is still written again, whatever the size.

**Wrong guesses.** That the check of health only lacked an excuse for a full peer. That a proof in place left nothing else to do: only a written batch had the replaced files removed, so a peer that was killed just after a checkpoint kept them.
