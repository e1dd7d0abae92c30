# The Python client took a proxy's answer for final

**How it showed.** An independent tester saw it by reading, and a mock proxy confirmed it. A proxy's own 500 raised `RequestError`, "a final answer", without the call's key, though the call may have run. A proxy's page with 200 acknowledged a takedown.

**Cause.** Answers were sorted by status alone.

**Fix.** Only a gateway's answer settles a write. A proxy's 408, 429 or 5xx is retried like no answer. Any other answer of a proxy to a write raises `UnknownOutcomeError`.

**Tests.** `test_a_proxys_own_failure_is_retried` and `test_only_a_gateway_settles_a_write`.

**Cost.** A write that a proxy turned away, say with 413, is also reported as unknown.
