# A step's result read back as another value

A step returned `vec![Debit(5)]` of an untagged enum, and its method got `[Credit(5)]`. A skipped field was reset in the same way. An independent tester found such values, and a review of [their fix](values-that-became-other-variants.md) this gap.
`step` is generic, so it could not ask whether its result has `PartialEq` or `Debug`, and compared only the outermost variant.

`#[role]` now hands each `cx.step` in its block a comparison, and a turn that differs waits for a mended build. The compiler picks the trait by what it knows of the type at that point in the text, and a result's type may follow from a later line.
A comparison beside the step would then demand `PartialEq` of a type without it. So the comparisons are written after the method's body, in a loop that runs them first.

An independent tester on live peers then found two steps inside the block that were not compared. In `..cx.step(..)` the second dot passed for a field's, which is fixed. A step through another name, as after `let flow = &cx`, is still missed.

Having the first run go on with what is read back is no cure, since it always did: each step loads the role's value, and its result is decoded from the record. Every run agrees, but on a value that the method did not write.

Steps among the arguments of `try_join!` and other unknown macros were left out, as a review found, since a macro that drops its argument leaves the comparison without a type. That type now falls back to `!`, so they are compared, and so are the steps of a method with `cfg`.
A macro that uses one step at two result types, or matches the word `step`, no longer compiles. `Flow::step(&cx, ..)` does.

Two more ideas failed. `step` can't choose a comparison itself, as a map's `insert` does: method lookup heeds the bounds of an `impl`, and the result's type is a parameter of the method.
And a struct's size shows that it has a skipped field, but not its value, so refusing by that would refuse every cache. The second release documents such fields.

Tests: `read_back.rs` in the engine's tests. Two cases stay known issues: a type with neither trait, and a step that [`#[role]` can't see](../../../docs/roles.md#what-can-be-stored), as in a function outside the block. Closing either takes a trait bound, which programs of the second release may not meet.
Cost: one comparison for each step. A step whose whole result was another variant used to fail, and now waits too. No format changes.
