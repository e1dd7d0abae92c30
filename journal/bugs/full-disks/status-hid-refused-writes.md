# `status` hid that writes were refused

**Found by** an independent test of full disks.

**How it showed.** On two hosts, the smaller one's only disk was full, and every new chunk got 503. `status` said only "degraded" and "b-0 has a full disk".

**Cause.** The page counted the slots that refuse chunks, and `status` did not.

**Fix.** `status` gives the same count as a problem, with the remedy.

**Test.** `status_says_when_full_holders_refuse_new_chunks`.

**Cost.** One more pass over the view's slots in the command.
