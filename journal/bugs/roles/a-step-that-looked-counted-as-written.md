# A step that only looked counted as a write, and its timer was dropped

A timer's async method read its role in a step and then failed. It was [not tried again](timers-async-method-was-dropped.md) if an upgrade had added a field to the role's value, or the value had a `HashSet`. An independent tester on live peers found it.

The value is stored whenever its JSON differs from the stored bytes, and any entry stored by a step counted as a write.
Now the value counts only if its JSON differs from that of the value as the step loaded it. It is stored as before.
A fingerprint would not do, since it ignores order and would miss a step that reorders a list.

Test: `a_step_that_only_looks_has_not_written_though_the_value_is_stored_in_another_form`. Cost: one more encoding of the role's value in each step.
