# A stop counted idle time against a new request

**Found by** an independent test of the clients. `fafe6a76` caused it.

**How it showed.** SIGTERM cut a request of 2 s, on a connection that had been idle for a minute.

**Cause.** A stop gives a running request 60 s from its last progress. A request's arrival did not count as progress unless it had a body.

**Fix.** It enters its stage like every other.

**Test.** `the_time_that_a_connection_was_idle_does_not_count_against_its_next_request`.

**Cost.** None.
