# Values that were read back as another variant

An untagged `Ranking([3, 1, 2])` came back as `Tags({1, 2, 3})`, and a `Refund` with an omitted field as a `Charge`. The fingerprint ignored order, omitted fields and which enum a variant was of.
It now includes the kind of collection, each field that `skip_serializing_if` leaves out, and a variant's enum and index. Comparing order instead would refuse every `HashSet`.

serde shows nothing of skipped fields, or of untagged variants with the same contents. `#[role]` knows the role's type, so it compares by `PartialEq` or `Debug` if there is one. Such a turn waits,
since earlier releases took it and a failure would drop its message. If the type has neither, the macro compares each field that the methods name, and it does the same for parameters.
A map's values are compared too. Generic code can't ask whether a type has a trait, but `insert` is found through `Deref`: first for `PartialEq`, then for `Debug`, then for any type.

That refused sound values for good: a NaN that is stored by its bits never equals itself, and some types print their address. So a difference counts only if two readings of the same JSON are alike.

[Step results came later](steps-results-read-back-as-others.md). Types with neither trait are compared only by their discriminant. A serializer sees nested values as `?Sized`, which have no discriminant. A struct's size betrays a skipped field, but not its value, and reading its bytes would also read padding and pointers.

Tests: `read_back.rs` in the engine's tests, which expects a type with neither trait to fail. Cost: a comparison for each `insert` and typed call. No format changes.

## What a turn costs

These are the medians and ranges of five alternating runs of `cargo bench -p selvedge-role --bench turns`, in µs, on an idle AMD EPYC. The later commit has these comparisons and the [trials](../upgrades/newer-fields-lost-or-inherited.md).
At 0f83492 the benchmark never ends, so it was given the later one's test of whether a timer is due.

| | 0f83492 | 9328911 |
|---|---|---|
| `counter.add` and its writes | 3.62 (3.54 to 4.00) | 3.66 (3.53 to 3.81) |
| `list.append` and its writes, 1 to 2 million values | 4.65 (4.00 to 5.42) | 4.63 (4.45 to 5.18) |
| `list.append`, the turn alone | 2.96 (2.71 to 3.52) | 3.50 (3.14 to 4.73) |
| `list.read` | 1.33 (1.21 to 1.86) | 1.30 (1.28 to 1.34) |
| A call of 10 awaits | 64 (63 to 80) | 64 (62 to 83) |

Each later median is within the earlier range. Only the append alone may be slower: its median rose by 18%, and it was slower in four of the five pairs. No case has a large value or unknown fields, so trials were not timed.
