# A takedown left bytes on disk

**In role logs.** A chunk that a role had stored or read stayed in its holders' journals, and a quiet journal is never compacted. The sweep's publishers had been kept from doing that.
Each peer now notes which chunks its journal has carried since the last checkpoint, as it writes and as it replays. Once one is taken down and no call has it any more, it makes a checkpoint.
A checkpoint after every takedown would be simpler, but would rewrite every role on every peer, and miss a call that is still under way.

**In journal files that nobody had read or removed.** A removal that failed, as on a disk that was dead for a while, was never tried again. It now is.
And a start can't tell what a torn batch had. So a journal that was found torn is written again, if the fabric has or gets any takedown.

**In a write that failed under the first release.** Its indexes don't say that a segment has unlisted bytes. A start now also compares the segment's size with what the index explains.

**Tests.** The publishers store and read doomed chunks in a role, and catch `takedown-skips-role-logs`. The checker no longer excuses a peer that is short of space.
It does excuse a role journal whose own replica has the chunk in a call, while that role has to wait, since the call can't end (seed 5423), but only if that peer has warned of it, and tells a takedown so.
`a_takedown_erases_a_failed_write_that_an_index_does_not_mention`, `a_takedown_reaches_the_torn_end_of_a_role_journal`,
`the_files_that_a_checkpoint_replaces_go_though_removals_fail_for_a_while`.

**A call keeps its chunk.** An async call is run again from its top at each resumption, with the bytes that it read. Erasing them would end it halfway, after some of its steps had committed, and a role without a quorum can't even record that. So each holder warns, and names the role.
The takedown's answer once said nothing of this, on the guess that it would have to wait for every peer. Two holders of each slot know every call that has committed, so it asks until those have answered, and ends as `Gone` with the chunk and the role.
That costs a takedown one small request to each peer that is up, and up to 10 s if two holders of a slot are silent. `wire/takedowns.rs` shows the answer, and the bytes stay, and go when the call ends or the role is deleted.
Beside a holder on an older build, which can't be asked, it first waited for both others, and so for 10 s if one was paused. The older one now counts as an answer, so a call may go unnamed during an upgrade (`views/lent_chunks.rs`).

**Cost.** Each holder of a role hashes the chunks that the role stores, and keeps about 150 bytes for each chunk until the next checkpoint.
Forced checkpoints are 2 s apart, and a second more for each MiB of state.
