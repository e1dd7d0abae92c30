# A takedown left bytes on disk

**In role logs.** A chunk that a role had stored or read stayed in its holders' journals, and a quiet journal is never compacted. The sweep's publishers had been kept from doing that.
Each peer now notes which chunks its journal has carried since the last checkpoint, as it writes and as it replays. Once one is taken down and no call has it any more, it makes a checkpoint.
A checkpoint after every takedown would be simpler, but would rewrite every role on every peer, and miss a call that is still under way.

**In a write that failed under the first release.** Its indexes don't say that a segment has unlisted bytes. A start now also compares the segment's size with what the index explains.

**Tests.** The publishers store and read doomed chunks in a role, and catch `takedown-skips-role-logs`. The checker no longer excuses a peer that is short of space.
It does excuse role journals while the role itself has to wait, since its calls can't end (seed 5423).
`a_takedown_erases_a_failed_write_that_an_index_does_not_mention`.

**Cost.** Each holder of a role hashes the chunks that the role stores, and keeps about 150 bytes for each chunk until the next checkpoint.
Forced checkpoints are 2 s apart, and a second more for each MiB of state.
