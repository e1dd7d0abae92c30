# Replay got a sound method set aside

**Found by** an independent test of roles.

**How it showed.** A method that summed pages of 1 MB grew slower, until the watchdog restarted its peer at page 159.

**Cause.** Each turn read every earlier reply twice, and only their number had a limit.

**Fix.** A reply is read once. After 64 MiB of JSON results the next step gives `TooLarge`. From 80 MiB on, so do large reads that were begun earlier.

**Test.** `a_call_is_told_once_its_replay_has_much_to_read`, in `crates/core/role/tests/engine/costs.rs`.

**Cost.** A call that held between 64 and about 150 MiB used to end, slowly.

**Not done.** Timing each poll by itself would convict nobody, and leave a peer silent for as long as a replay takes. Keeping the future between turns would give the engine a state of its own.
