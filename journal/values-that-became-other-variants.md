# Values that were read back as another variant

An untagged `Ranking([3, 1, 2])` came back as `Tags({1, 2, 3})`, and a `Refund` with an omitted field as a `Charge`. The fingerprint ignored order, omitted fields and which enum a variant was of.
It now includes the kind of collection, each field that `skip_serializing_if` leaves out, and a variant's enum and index. Comparing order instead would refuse every `HashSet`.

serde shows nothing of skipped fields, or of untagged variants with the same contents. `#[role]` knows the role's type, so it compares by `PartialEq` or `Debug` if there is one. Such a turn waits,
since earlier releases took it and a failure would drop its message. Whole map values, step results and parameters are compared by their discriminant.

The rest still pass. Generic code can't ask whether a type has a trait, and a serializer sees nested values as `?Sized`, which have no discriminant. A struct's size betrays a skipped field, but not its value.

Tests: `read_back.rs` in the engine's tests, which expects two such cases to fail. Fingerprints are not stored, so no format changes.
