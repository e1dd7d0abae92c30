# Values that read back as they were stored

A role's state is JSON, and JSON changed some values without an error. Floats came back one bit off, `Some(NaN)` and `Some(None)` became
`None`, and a migration rounded a `u128`. An old build also erased a newer one's fields: it checked its merge by comparing text, and
dropped the fields whenever a float or a `HashSet` was written differently the second time.

## Reading back

| Option | For | Against |
|---|---|---|
| Another encoding | It could carry NaN and nested options. | Format 1 is JSON, `on_migrate` gets JSON, and untagged enums stay ambiguous in any format. |
| Require `PartialEq` and compare | Exact. | It breaks every role that lacks the bound. |
| Write, read, write again and compare the text | No new code. | `Some(NaN)` and `None` have the same text, and a `HashSet` has a new one each time. |
| **Compare a hash of what `Serialize` shows** | It sees options, widths and bits, in any order. | It can't see a skipped field, or tell two untagged variants with the same contents apart. |

Only the last was built (ac5bf09), with serde_json's exact float parser. On a busy machine, in the dev profile, two runs each of
`benches/turns.rs` gave 1.24 and 1.18 µs for a list's append turn before, and 1.64 and 1.63 µs after. A read went from 0.71 and 0.70 to 0.80 and 0.88 µs.

The frozen sample of a role's state showed the fault by accident. Its recorded step result is 1/997 less one bit, as the released build read it.

## Fields of another build

The old build has no identity for a record but its name in an object, or its contents in a list. Three choices were left where that is not enough.

- **Drop the fields,** as the manual used to allow for a changed element of a `Vec`. That loses acknowledged data.
- **Pair by position.** Removing one element and adding another looks like an edit, so one record would get another's fields.
- **Refuse the turn,** which was chosen. It fails some calls on old builds during an upgrade, and after a rollback until a migration drops the field.

A field that vanishes on reading and writing is not always unknown: it may have an alias, or be left out by `skip_serializing_if`.
Taking those for unknown would refuse edits for ever. So each is tried with an absurd value, and counts as unknown only if nothing changes.

We first watched only removed records. The property test, given swaps and replacements, then found records with another's fields at seed 1.
After that fix it failed at seed 2, where a record that the old build had made took the place of one with more fields. Both are refused now.
The price is a needless refusal when an edit gives one record exactly the contents that another had before the turn.
At 5,000 seeds it found a needless refusal on the new build, in a set with elements of both builds. Elements are now paired in rounds.

A copy that is stored in a later step, and a new record written over an old one, [took further rules](../../bugs/upgrades/newer-fields-lost-or-inherited.md).

## The rules in detail

- Replies, effects and the arguments of `Call::untyped` are checked for the first three only, since their reader's type is not known. Skipped fields and variants with the same contents [took more than `Serialize`](../../bugs/roles/values-that-became-other-variants.md).

An old build keeps the fields that it does not know. It recognises a record by its field name or key, and in a list or set by its contents.
Where it could lose such a field, it refuses the turn and names the field:

- The turn changes such a record within a list, or removes one and adds another. Keep records that change in a map.
- The turn moves such a record to another list, map or key, or gives it the contents that another record had.
- The same call succeeds on a build that has the field. To be rid of a field for good, raise `version` and drop it in `on_migrate`.
- An integer beyond 64 bits appears in `value` as a float near it, and is exact again wherever the migration leaves or moves it.
