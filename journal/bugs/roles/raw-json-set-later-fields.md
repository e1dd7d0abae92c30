# A client's raw JSON set a later build's fields

**Found by** a review of [stored types](../../reviews/stored-types-and-reads-were-checked.md).

**How it showed.** A method passed its `Json` argument on in an untyped call. The receiver kept the client's `is_admin` in its `rest`, where the next build would read it unchecked.

**Cause.** A client's unknown fields are dropped where its argument is read. Raw JSON is not read there, and a role's message keeps all.

**Fix.** During a client's call, async ones included, an untyped call is read both with and without its unknown fields. If the client's argument names one of them, the call fails, and names it.

Dropping such a field instead would let a client erase a record's real one, by naming it in a call that forwards the record.

**Cost.** Such an untyped call reads and writes its argument twice. A stray field that a relay used to pass on is an error.

**Test.** `a_clients_call_passes_on_no_field_that_a_later_build_would_take`. The expected failure now relays through a second role.

**Two regressions.** An independent test saw a call refused for its own parameter's name, and another since the check's own text passed the limit on messages. Neither counts now. JSON that a method parses out of a string is not seen, and needs `drop_rest`, as the manual says.

## What no rule can do

Such turns now [wait](../../decisions/roles/turns-that-would-lose-fields-wait.md), which is the third answer below.

The engine sees the running build, its state and its input. In each case below, two histories agree in all three, and need opposite results.

**Raw JSON that is used later.** A role gets `{"guest":{"name":"a","is_admin":true}}` as `Json` in a message, and makes an untyped call of it. In one history its sender made that of a stored record, with `json!`, so the field must be kept. In the other its sender copied it from a client's stored text, so it must go. One turn of the sender may read both, and plain Rust builds the text, so no mark follows it.

**`Rest::NONE`.** Last week's method is `self.guest = Guest { name, rest: Rest::NONE }`. This week's is either `Guest { name, ..old }`, a renaming, or `Guest { name, is_admin: false, .. }`, another guest. Keeping the field is right for the first, and makes a stranger an admin in the second. The old build has neither source. [Guessing by trials](../upgrades/an-old-build-guessed-which-record-was-which.md) was built, and handed fields to the wrong records.

The only third answer is to refuse the turn. That stops the sound program of each pair too, for good after a rollback. A program that prefers it has `#[stored(closed)]`.
