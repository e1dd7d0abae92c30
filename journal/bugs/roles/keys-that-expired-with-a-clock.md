# One wrong clock reading expired idempotency keys

A role with over 100,000 keys compared the owner's wall clock with each key's. One call under a clock that was 25 hours fast, or slow, expired a key, and its retry ran again. A key from the future stopped all forgetting.

Keys now age by a clock of the role's own, which adds up the steady time between readings within one generation. It can only run slow. Each key's record ends with a reading, which older builds ignore.
Readings at calls alone would miss the idle hours of a role that gets its keys in bursts. So a role with keys to forget has a timer, which takes a reading each minute and forgets without any call.
That timer looks to an older build like the sleep of a call that has ended.

Tests: `expiry.rs` in the engine's tests. Costs: about 20 bytes for each key, and such a role stays loaded. Keys from older builds are timed from the upgrade.
