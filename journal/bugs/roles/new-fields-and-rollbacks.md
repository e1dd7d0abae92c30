# An upgrade stored wrong values, and a rollback migrated more roles

An independent test of roles found both, on real processes and with no fault.

## A new field ignored its `default` attribute

A build added `#[serde(default)] bonus` and a field with no attribute. Every old role got the bonus of a new one, and stored it.
`decode_with_defaults` guessed the attributes from what a value wrote back. That shows `skip_serializing_if`, and never `default`.

The macro now lists the fields that have neither, in `Stored::UNMARKED`, and only those take the type's default. It gets their names from `serde_derive_internals`, so serde's renaming is not written a second time.
A wrapper or a conversion has its inner type's list. For an enum or a foreign type there is none, and a field is filled in only if the type can't be read without it.

Asking serde alone, by leaving fields out, was the first idea. It can't tell a marked `Option` from an unmarked one.

Test: `an_attribute_says_what_a_new_field_is_whichever_others_are_new`. Cost: one more crate at build time. Values that were stored wrongly stay.

## A rollback migrated more roles

With one new holder left, a call to a migrated role gave that holder the slot's whole kind. It migrated 40 of 40 others, which gave 503 once it was rolled back too.

- An owner starts no role whose version it would raise, unless two holders have that version (`View::may_raise`). That also covers a lone new holder that owns roles because the others have yielded. A first form refused a role that no other running holder could take, and failed the test of three builds side by side; such a role does rise.
- That check alone would refuse those 40 during the rollback. So the view now lists the role that has outgrown its owner, and not its kind.

A view must stay small, so it lists at most 1,024 roles for a process. Past that it lists kinds again, and the roles that have not migrated get 503 until the rollout goes either way. Stored views list kinds, and mean what they did.

Tests: the two `the_last_new_holder_` tests in `crates/core/peer/tests/wire/versions.rs`. Cost: during a rollback, each migrated role's first call waits for a view, where only the first of its slot did.
