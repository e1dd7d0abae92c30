# A sleep lasted as much longer as its clock had been ahead

A call read a chunk and slept for 300 ms while its owner's clock was an hour ahead. The clock was then set right, so the call slept for an hour and kept the bytes through a takedown. The simulator showed it under a clock jump.

A timer was due only by the wall clock, since no other runs while a role has no owner. An async call's wait, and the pause before it is tried again, now also has a *limit* on a clock that adds up what the owners' steady clocks measure.
Whichever comes first ends the wait. That clock can only miss time, so it ends nothing early. An owner stores its reading once a minute, and only while the wall clock lags the limit.

Shifting the timers when the wall clock goes back would not do: a clock that is behind for a while would then end them early, and a new owner sees no jump.
Named timers still follow the wall clock alone, since `timer` tells a method when one is due by `now_ms`.

Tests: `timers.rs` in the engine's tests, and `takedowns.rs` in the simulator's. Cost: two more small entries are written for each wait. An older build ignores them, and one that it leaves behind is dropped unused.
