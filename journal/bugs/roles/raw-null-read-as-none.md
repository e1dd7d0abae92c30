# `Some` of a raw `null` was read as `None`

**How it showed.** An independent tester on live peers stored `null` in a map of `Json`. Its `get` replied `Some` of that, and the calling role read `None`: a key that exists read as absent.

**Cause.** Replies are not read back, so the fingerprint alone refuses `Some` of a null. serde_json shows a `RawValue` as a struct, whatever it holds.

**Fix.** A raw `null` has the fingerprint of a null.

**Test.** `raw_json_that_is_null_does_not_pass_for_none`. It would also show a serde_json that names that struct otherwise.

**Cost.** Such a reply gives 500, as `Some(Value::Null)` does.
