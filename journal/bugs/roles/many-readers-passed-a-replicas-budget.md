# Many roles that read at once passed a replica's budget

**How it showed.** Forty roles each read a chunk of 1 MiB, and then called another role. A replica with a budget of 256 KiB took 18 MiB. That stopped the role that they called, so no call ended.
A review of [the limit on chunks](chunks-past-the-memory-budget.md) found it.

**Cause.** A replica said that it was short to each role apart, and only once it had taken that role's chunk.

**Fix.** When a role reads a chunk, its owner asks the other holders for their room. A share of that is a credit for all the owner's roles together. A chunk that finds no credit is dropped, and read again as soon as there is some.

**Test.** `many_roles_that_read_at_once_keep_to_a_small_replicas_budget_and_end`, in the peer's wire tests.

**Cost.** Two new messages under rules 3, at most ten times a second for each pair of holders, and only while chunks are read. Each owner may pass its credit by one chunk.
A holder that does not answer is given 4 MiB a second, so a paused one slows large reads without stopping them.

**Wrong guesses.** A replica could turn such records down. But three holders that each took their own roles' chunks would then refuse each other's, and none would commit.
The room could ride in the body of each acknowledgement, but a frame with a body takes other paths between sites.
