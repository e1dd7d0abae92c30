# JSON that a role had accepted failed any migration

**Found by** an independent test of roles.

**How it showed.** A role with half a surrogate pair, `1e999` or 130 nested arrays in a `Json` gave 503 after an upgrade, whatever `on_migrate` did.

**Cause.** The hook sees a `Value`, and only wide integers had stand-ins.

**Fix.** Each part that a `Value` can't hold gets a stand-in. They are put back in the text, so at any depth.

**Test.** `crates/core/role/tests/engine/odd_json.rs`.

**Cost.** One more parse of each leaf in a migration.

**What failed.** An independent test of this fix moved such JSON to a map, which then had the stand-in for good. Wide integers had always been rounded that way. Such a migration now fails, and loses nothing: `a_migration_that_would_store_a_stand_in_fails_and_loses_nothing`. Putting the original there could change an old entry that only looks like a stand-in.
