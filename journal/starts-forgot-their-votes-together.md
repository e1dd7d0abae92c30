# Starts forgot their votes together

**How it showed.** Two of five peers restarted while their reads failed for four minutes, beside one with a dead disk. The reads recovered, and views still waited.

**Cause.** A start gave up on an unreadable journal of views after two minutes if it had heard any peer at all. Both did, so both votes were blank for good.

**Fix.** It asks, and goes on only if the answers agree for 10 s that the fabric works without it, or waits for it alone.

**Test.** The regression `two-starts-cannot-read-their-votes`.

**Cost.** Two new messages, which an old build does not answer. If several journals stay unreadable and views need them, an operator must empty those folders or declare the peers lost.
