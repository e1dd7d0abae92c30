# Repeating timers stopped, drifted and piled up

Three faults of `every` were reproduced on `954cd35a`, from what users of other schedulers have met.

| Case | Seen | Cause |
|---|---|---|
| One peer's clock is a year ahead for 2 s | Its roles' timers stood still, also under new owners, and `status` said `healthy` | A tick stored its next time by the wrong clock, and nothing lowered it |
| The fabric is down when a tick is due | All later ticks were off by the lateness | The next time was now plus the period |
| A timer of 10 ms calls a role that is suspended for 15 s | 1,200 old ticks came afterwards | Each tick sent a message or began a call, whatever had become of the last |

The first also held for `set_timer`: one that was set under the wrong clock waited a year. The catalog had a private `set_lease` to escape that.

## Wrong clocks

[Sleeps already had a limit](sleep-on-a-clock-that-was-ahead.md) on the sum of the owners' steady clocks. Every timer now has one, and `set_lease` is gone. `timer` gives the earlier of the two times, which was the reason for leaving named timers out. A replica has no steady clock of the owner's, so it counts from the last stored reading.
The cost is two small entries written with each timer.

Options that were thought through and not built:

- **Cap `due` at one period ahead whenever a turn sees it further off.** It does nothing for one-off timers. It also doubles a daily tick whenever the role fails over, just after that tick, to a clock that is a second slow.
- **Move the timers when the wall clock goes back.** A clock that is behind for a while then fires them early.

Timers of earlier releases have no limit. A start looks at a role's 1,024 latest, and recalls a repeating one that is over two periods ahead. A one-off timer's delay was never stored, so nothing can tell that it is stranded.

## Whole periods

The next time is the first after now that is whole periods from the time that was due. A tick that waits for room is due at its retry, so the record then keeps the time that it missed. If the limit fires a tick before the wall clock has reached it, that time is passed over, or a clock set back by 4 s would give the tick twice.
`every` in `on_start` used to lower the time to now plus the period, which moved it by the skew of each slow owner. With the same period it now changes only the call.

## One tick under way

The record also keeps the number of the last tick's message or async call, and a tick is left out while that is still in the state. Both additions follow the old record, so old data reads as before.

The first design stopped there, and missed one case: another role's async method acknowledges its message at once, so ticks piled up as calls over there. Such a tick is now a request, and the timer waits for its reply. If `declare-lost` has lost that reply, the question that async calls ask every 30 s ends the wait.

Tests: `repeating.rs` in the engine's tests.
