# A long text counted in full for each role that it was sent to

**Found by** [an independent test of roles](../../reviews/roles-tried-with-two-builds.md#finds). An async call that sent 800 KB of text to 90 roles failed after 84. `582652bd` ended it in 9 s.

**Cause.** The limit on what a replay writes again was set for JSON of many small parts. A long string is written many times faster.

**Fix.** In arguments and effects, a string of over 256 bytes counts a sixteenth. The replay's laps still go by all bytes, so the watchdog does not blame the method.

Counting it as in a step's input, at 1/256, would be wrong: an input is only hashed, and an argument is written. The last replay could then write 4 GiB.

**Cost.** A replay looks for the quotes in each argument of over 256 bytes. A call can write 1 GiB of text in one replay, and is refused beyond that, where the last release went on until its watchdog stopped it. The sixteenth is an estimate, and was not measured.

**Tests.** `volumes.rs` in the engine's tests. Its test of the limit sent one long text, and now sends as many bytes of short ones.
