# A gatherer gave a request an answer that was older than it

**How it showed.** A retry of a series' call got its first result after a higher call had been answered. It is owed 422.

**Cause.** A gatherer joined any equal call to one that had already left. The owner may have answered that one before the new request began.

**Fix.** A call is joined only by repeats of the same caller's operation. Keeping only series from joining would not do: a plain key could likewise be told that its role is suspended after it was resumed.

**Test.** `another_operation_with_the_same_key_gets_no_answer_that_was_given_before_it_began`, in `crates/core/router/tests/routing/gathering.rs`.

**Cost.** Two operations with one key reach the owner as two requests. It runs them once.
