# Roles of the second release did not compile

**How it showed.** An independent tester compiled 50 odd roles against both releases. A method that returns `Self` failed. So did a step inside a macro that drops or copies it, another variable with the flow's name and a method `step`, and any step under `forbid(unreachable_code)`.

**Cause.** `#[role]` copies return types into the block of the role's reference, where `Self` is that reference. That was harmless until replies had to be `Serialize`. The [comparison of steps' results](../roles/steps-results-read-back-as-others.md) rewrote whatever looked like a step.

**Fix.** Copied types name the role. Steps are left alone inside macros that are not known to be plain, and in a method that binds the flow's name again.

**Test.** `a_method_may_return_self_and_have_steps_that_are_dropped_or_are_no_flows`.

**A regression.** The first form of this fix took the `cx` of a step's own closure for a new binding, and so compared no step of that method. Another tester showed a debit stored as a credit. A step's arguments are now passed over, and `read_back.rs` has the case.

**Cost.** The results of those steps are compared as those of steps outside the block are.
