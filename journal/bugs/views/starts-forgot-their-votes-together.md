# Starts forgot their votes together

**How it showed.** Two of five peers restarted while their reads failed for four minutes, beside one with a dead disk. The reads recovered, and views still waited.

**Cause.** A start gave up on an unreadable journal of views after two minutes if it had heard any peer at all. Both did, so both votes were blank for good.

**Fix.** It asks, and goes on only if the answers agree for 10 s that views go on without it. In a roster of two, a running peer's word is enough, since it is in every quorum.

**Test.** The regressions `two-starts-cannot-read-their-votes` and `start-forgets-beside-an-old-disk`.

**Cost.** Two new messages, which an old build does not answer. If a journal stays unreadable and views need it, an operator must empty that folder or declare the peer lost.

**Wrong guess.** At first it also went on if views waited for it alone. That is just when its votes may be the last record of a view. Beside one wiped or old disk, view numbers were then decided twice, in about one of 200 runs with minutes of failing reads.
