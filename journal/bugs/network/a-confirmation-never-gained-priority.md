# A confirmation of the view never gained priority

**Found by** CI on a starved machine. Two tests' `put --pin` ended with "the peer is overloaded", on fabrics that had nothing else to do. With three peers stopped and continued all the time, 7 of 186 such commands failed, in the last release too. Of about 560 without `--pin`, none did.

**Cause.** The command confirms its view to find the pin. An operation gains priority while it is kept back from the peers that it needs. A confirmation needs none in particular, so it was never kept back, and was refused with its first priority for 10 s.

**Fix.** It gains priority with each refusal.

**Test.** `a_lone_confirmation_of_the_view_gets_through_peers_that_refuse_nearly_everything` fails without it, in CI's words. Live, side by side, 60 of 431 commands failed on three fabrics without it. With it, none of 259 did on two. The third was so starved that it kept losing its majority, and there some still failed, as they did in an earlier, more crowded run.

**Cost.** An overloaded peer serves confirmations a little sooner than other requests.

**Wrong guess.** The new window for small writes to unmeasured sites. The put had not begun.

The same run refused a read, for [a similar reason](a-read-never-gained-priority.md).
