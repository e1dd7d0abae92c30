# A peer that had slept gave its old verdict

**How it showed.** Two peers were suspended for 11 s, while views were stalled and the root of the health reports was cut off. For some seconds after they woke, their verdicts did not name a holder that had long lacked a chunk.

**Cause.** Reports are dated by a shared clock, which a peer moves up only when it hears another's. A suspended machine's monotonic clock stops, so with no word from the root, the summary from before the sleep looked fresh.

**Fix.** The detector already finds a sleep by the wall clock. Its length now goes to the shared clock too, and counts as missed looks for receipts, as a pause does.

**Tests.** `a_report_from_before_a_sleep_is_not_health`, and `woken-peer-gives-its-old-verdict.toml`.

**Cost.** A wall clock that is set forward looks like a sleep. The shared clock then gains at most 7.5 s, and verdicts may say `unknown` until the next reports. A machine whose wall clock stood still too can't know.

**A wrong guess.** That the holder which waited for the receipt had been killed, so that nobody knew. Every peer that failed to name the holder had slept.
