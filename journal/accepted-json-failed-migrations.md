# JSON that a role had accepted failed any migration

**Found by** an independent test of roles.

**How it showed.** A role with half a surrogate pair, `1e999` or 130 nested arrays in a `Json` gave 503 after an upgrade, whatever `on_migrate` did.

**Cause.** The hook sees a `Value`, and only wide integers had stand-ins.

**Fix.** Each part that a `Value` can't hold gets a stand-in. They are put back in the text, so at any depth.

**Test.** `crates/core/role/tests/engine/odd_json.rs`.

**Cost.** One more parse of each leaf in a migration.
