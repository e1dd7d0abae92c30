# Values that were read back as another variant

An untagged `Ranking([3, 1, 2])` came back as `Tags({1, 2, 3})`, and a `Refund` with an omitted field as a `Charge`. The fingerprint ignored order, omitted fields and which enum a variant was of.
It now includes the kind of collection, each field that `skip_serializing_if` leaves out, and a variant's enum and index. Comparing order instead would refuse every `HashSet`.

Skipped fields, and untagged variants with the same contents, still pass. serde shows nothing of them, and generic code can't ask whether a nested type has `PartialEq`.

Tests: `read_back.rs` in the engine's tests, which expects those two to fail. Fingerprints are not stored, so no format changes.
