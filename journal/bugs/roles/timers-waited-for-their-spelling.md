# Timers waited for a spelling that no build would write again

**Found by** [an independent test of roles](../../reviews/roles-tried-with-two-builds.md#finds). Both cases worked in `582652bd`.

**How it showed.** A timer never fired, under `healthy`, if the last release had set it by an untyped call with a UUID in capitals. Nor did one whose argument had a crate's earlier spelling, though `on_migrate` had rewritten the values.

**Cause.** Every argument from a role had to be spelled exactly, unless it was marked as free. The last release marked none, and a migration is not shown any.

**Fix.** The mark is now on the exact ones. An argument that has a foreign value begins with white space that spells the version of its receiver's kind. It is held to its spelling only until that version rises, since the build that raises it can't be the older one. This goes for timers, messages and the arguments of async calls. Other arguments keep their bytes.

| Other idea | Why not |
|---|---|
| Tell a spelling from a loss by trying other strings | It finds a catch-all variant, but a type that folds case or drops a time zone looks just like a UUID |
| Rewrite the timers in the migration | 100,000 timers don't fit one turn |

**Cost.** A few bytes and one copy for such an argument. One that the last release wrote, or that was written with no foreign type, is read as freely as that release read it.

**Still open.** Without a raised version, such a timer waits, as a turn that reads such a value does. Health does not say so.

**Tests.** `spellings.rs` in the engine's tests.
