# The engine's refusals were taken for a method's failure

An upgrade, a rollback and a second upgrade, with no fault, left 483 debits without their credits. The old build refused each deposit, since it could have lost a newer field.
The engine knew only "failed" and "busy", and a refusal counted as failed. So the message was logged and dropped, a step recorded the refusal as its result, and a key remembered it.
A role at its 1 GiB dropped messages in the same way. An async call that passed a limit was ended from outside, so its refund never ran.

`Stop` now also has `Unable`, `Full` and `TooLarge`. They are noted in the context, so a method can't swallow one. Work that nobody awaits waits, a key gets a refusal that
leaves no trace, and a step that will never fit gives its method the error, with a reserve for undoing. A stored value that the build can't read counts as `Unable`, and so does a method that it lacks.
A periodic timer had the same fault: it lost a whole period, also while its method was set aside.

| Option | Against |
|---|---|
| Take the message, and park it in the receiver | Later messages overtake it, or need a queue that older builds would ignore. |
| Answer a keyed call with the error, and don't remember it | A delayed copy could run after its caller was told no. The router handles that for refusals. |
| Carry a step that does not fit over to a new turn | An older build would read the journal as a divergence. |
| Drop a message whose argument can't be read, lest one bad relayed request stop a channel | It loses a new build's variants. The sender checks an untyped message against its own build instead. |

A reply that the caller's build could not read was the same fault: the method refunded a deposit that had been made. That call is parked now, as it is for a step's result, an untyped call's reply or a resource's answer.
A key also remembered that a build could not read its argument, and an async method's call failed on a build that lacked the method. The first is now a refusal, which the router turns back into `bad_argument`. The second waits.
A build with a lower version answered 400, and a read that a build could not take 500. Clients took those for lasting errors, so both are 503 now.
A message that no build takes would stop its channel for good, so the receiver notes it, `roles --stored` shows it, and `$discard` drops it.

Tests: `mixed_builds.rs`, `between_builds.rs`, `waiting.rs` and `half_done.rs` in the engine's tests, `bank.rs` in `examples/upgrade`, and the planted bug `refusal-drops-message`.

Costs: a message that can never fit holds up its sender's later ones until then. A keyed call that passes a limit gets 503, not 413. No format changes.
