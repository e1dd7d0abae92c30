# A peer woke and took a sound peer down

**How it showed.** In sweep seed 101965 a frozen peer woke, and 60 ms later a view took another's machine for dead, for a cut that had healed 137 s before. The checker was first made to excuse that.

**Cause.** Suspicions and convictions have no age, and each receiver starts their life anew. Those that were sent to a paused process wait in its sockets. It acted on them and passed them on, and they were still open, since their subject had never gone down.

**Fix.** A report counts for nothing if its view is older than the one in which its carrier last went down or came back. An aggregator applies that to suspicions, a receiver to the convictions that it is passed, and a proposer to those that it holds. It needs no clock, so it holds for a freeze too. The excuse is gone.

**Test.** `a_conviction_that_waited_in_a_paused_peer_takes_nobody_down`.

**Cost.** A true report that crosses its carrier's return waits for its next repeat, within a second. No format changes. A pause that marks nobody down can still delay a report by its few seconds, and an older build still takes stale ones.

**The option that lost** was to drop convictions from a view that was replaced long ago. That needs a list of times, and the woken peer's own would all be fresh.
