# Small writes clogged a new client's line

**Found by** a developer, in the simulator. The last release has it too.

**How it showed.** With no fault, clients that kept 48 writes of 8 KB in flight on lines of 1 Mbit/s failed for a minute, with "nothing is moving on the line". One copy waited 50 s on its link. At 2 Mbit/s up to 198 writes ran out of time, for 400 chunks.

**Cause.** A small write counts for a window only if its holder is known to be far. A new client has measured no round trip, and the pings that would do so stood behind its writes. So nothing held those back, and each was sent again about once a second.

**Fix.** A write to another site counts for the window unless that site is known to be near.

| Tried, with three clients and 12 seeds | Most writes given up of 150, at 1 Mbit/s | Of 400 | 4,000 at 1 Gbit/s |
|---|---|---|---|
| Before | 111 | 772 | 2.3 s |
| The fix | 0 | 19 | 2.3 s |
| They also wait for a window that has not had to shrink | 0 | 19 | 4.0 s |
| They are also sent again later | 0 | 18 | 2.3 s |

**Wrong guess.** Holding back only the repeats changed nothing, since they never met the window either.

**Test.** `a_new_clients_burst_of_small_writes_does_not_clog_its_line`. Its scenario failed all 12 seeds without the fix.

**What was left.** If such lines stayed full for half a minute, some writes still ran out of time, on 6 seeds of 12. Since [writes outlast a full line](writes-failed-on-a-line-that-delivered.md), none has failed on 36 seeds. On one, an operation was given up though every write succeeded, which we take for a third copy.
