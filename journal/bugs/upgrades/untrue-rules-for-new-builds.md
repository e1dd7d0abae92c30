# Three rules for new builds were untrue

| Seen | Cause | Fix |
|---|---|---|
| An added `Option` read as `None`, not as its default. | Defaults were filled in only after reading had failed, and serde accepts an absent `Option`. | An absent field that would be written as `null` takes the type's default. |
| A migration could not drop a field of a map's values. | Its inserts kept unknown fields, as any turn's do. | A migration keeps none. |
| A role that was never called failed its migration. | It was given `{}`, which was then stored. | Such a role is not migrated, and an untouched `{}` is not stored. |

A suspended role under a higher version also answered "failed to migrate", though it had not tried. It now says that it is suspended.

Tests: `new_builds.rs` and `lifecycle.rs` in the engine's tests. Cost: reading a role's value also writes it once, to compare.
