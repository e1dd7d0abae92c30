# An argument that panicked ended two peers

**How it showed.** An independent tester on live peers gave a parameter a `Deserialize` that panics on bad text. One keyed call ended its owner, and its retry the next, so the fabric lost its majority. After an upgrade, a stored timer with such an argument ended peers 70 times in 40 s. The first release answered 500.

**Cause.** To tell "this build can't read it" from a method's failure, the engine read the argument again, and did so outside the guard that catches a method's panic. So did the look for a newer build's fields.

**Fix.** Both run under the guard. An argument that panics counts as one that the build can't read: a client gets 500, and a message, timer or running call waits.

Another tester then made the reading loop for ever. The method was set aside, but its timer still had the argument read, so each owner restarted in turn. Whether a method may run is now asked first.

**Tests.** `panicking_arguments.rs` in the role engine.

**Cost.** None but a second pass through the guard.
