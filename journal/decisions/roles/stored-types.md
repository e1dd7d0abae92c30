# Stored types carry other builds' fields themselves

An old build kept a newer one's fields beside the typed value, and had to find out afterwards which record they belonged to. It
[tried the turn again on altered records](../../bugs/upgrades/an-old-build-guessed-which-record-was-which.md). Each mend left a method that it misjudged, and six
`known_issue_` tests showed a field handed to another record, or a sound method sent into a loop. It also refused common turns, such as moving a record.
Values were checked by [a fingerprint](stored-values.md) and by [whichever of `PartialEq` and `Debug` a type had](../../bugs/roles/values-that-became-other-variants.md), and two more tests showed what those missed.

The rule is now that **a stored type keeps all that it reads, or fails to read it** (65247a9a). The unknown fields are in the value, so Rust's own moves take them along and nothing is guessed.
That commit deletes the trials, the fingerprint, the likeness, and the macro's rewriting of steps.

## Options

| Option | Result |
|---|---|
| Refuse every unknown field | Not built. In a model of a 72-hour rollout, roles waited 4.7 to 12% of the time, and 58 to 70% were stuck after a rollback halfway. It is what a `closed` type does. |
| `rest` by `#[serde(flatten)]`, holding `Value`s | The prototype. serde parses such fields, so a new `u128` had to wait, and raw JSON was sorted and rounded. |
| **`rest` as raw text, taken out by a wrapping deserializer** | Every byte stays. serde derives the reader for a private copy of the type. Within a tagged or untagged enum serde has parsed the value already, and it is written out again in its order. The writer's own check read it through the same buffer. |
| Compare by a derived `PartialEq` | The prototype. It clashes with a type's own equality, refuses NaN that is kept as bits, and made `Json` a newtype. |
| **Compare by a derived `is_same`** | Users keep their derives, and `Json` is unchanged. A port adds one line to a type. |
| Infer that an enum is closed from its parts | The compiler overflowed on a recursive enum. Only enums without fields are inferred. |
| Drop `rest` from untyped calls, as from clients | A record that went through `json!` would lose its fields. So all that a role sends is kept, and the mark on typed messages is gone. A role that relays a client's JSON must clean it. |

serde ignores whatever stands beside the tag of a unit variant, even with `deny_unknown_fields`. The copy has an empty struct variant there.

A type from another crate can't have a `rest`. `Foreign` writes again what it has read, and refuses if a field is missing. Comparing the whole text would refuse a client's upper-case UUID.

`HashMap` and the like need `std`, which the core lacks. So the role crate has a feature for those implementations alone, and the `selvedge` crate turns it on.

## Cost

The first version read every reply back, and a read of 100 records went from 58–65 µs to 90–98 µs. Most values can't fail that check: they have no serde attribute
but `default`, no `Some` of a nullable type, only finite floats and a modest depth. A derived `is_plain` says so without allocating, and those are written unchecked.

`cargo bench -p selvedge-role`, five alternating runs on one core of a busy machine. The old build has the same two new cases. Medians, with the range, in µs:

| | Before | After |
|---|---|---|
| A list's append, the turn alone | 3.0 (2.7–3.5) | 2.0 (1.8–3.1) |
| A list's read | 1.1 (0.9–1.2) | 0.9 (0.8–1.4) |
| A counter's add | 3.7 (3.3–4.6) | 3.5 (2.7–4.3) |
| An edit of a record in a map | 6.3 (4.2–6.5) | 3.9 (3.5–4.0) |
| A read of 100 records | 68 (43–71) | 54 (51–64) |
| A call of 100 awaits | 1,898 (1,547–2,062) | 1,842 (1,589–1,928) |

Only the edit's gain is clear of the noise. A large reply of types with other attributes, such as a tagged enum, is still read back, and so costs about what the first version did.

## What stays

Old code that builds a record anew with `Rest::NONE`, where the new code copies the new field, loses that field. Only the new source knows better.
It is an easy slip: the compiler asks for `rest`, and the first port of the project's own upgrade test answered `Rest::NONE` where `..old` was right. Such a turn now [waits](turns-that-would-lose-fields-wait.md).

A value that would read back as another used to wait for a mended build if only `PartialEq` showed it. Now all such values fail their turn, as a panic does.
