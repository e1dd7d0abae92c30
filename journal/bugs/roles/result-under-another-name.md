# A result under another name committed its error

**How it showed.** An independent tester on live peers wrote `-> Outcome<i64>`, an alias of `Result`. The method debited, sent a credit and then failed. The call got 200, and the balances were -100 and 100.

**Cause.** `#[role]` took a method for fallible if its return type was spelt `Result`. Any other value was a reply, and a `Result` can be serialised.

**Fix.** The compiler decides by the type (`api/output.rs`). A `Result` with another error type is a compile error that says what to do, under any name.

**Test.** `outputs.rs` in the role crate's `engine`: aliases, a renamed import, a macro's type, an async method, and a struct that is called `Result`.

**Cost.** Such a method's replies were `{"Ok": 5}`, and are now `5`. A compile error for every alias would have been louder, but would refuse programs that the manual allows.
