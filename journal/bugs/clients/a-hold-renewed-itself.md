# The hold on a caller's chunks renewed itself

**Found by** an independent test of the clients. The last release has it too.

**How it showed.** A client kept 64 writes in flight at a gateway behind 10 Mbit/s. After one burst by another client, two of three were refused for as long as it went on.

**Cause.** A caller stayed held to a second's worth while it offered more than that. Once held, a caller that repeats what was refused offers just what a mild flood does.

**Fix.** A hold ends after 30 s. A flood passes the limit of 128 again, and is held again.

**Not taken.** Ending the hold when the unfinished and the lately refused are within 128 together. By arithmetic, that is also true of a flood of twice a thin line.

**Test.** `a_burst_does_not_get_a_caller_within_its_limit_refused_for_good`, which was refused to its end without the fix.

**Cost.** In a lasting flood, the queue grows back to 128 chunks every 30 s. The modest client is still refused for up to 30 s.
