# A hash table doubled and skipped an async method's steps

**Found by** an independent test of roles.

**How it showed.** A method took one step for each element of a `HashSet`, with an await between them. Some elements got two steps and others none, and the call succeeded.

**Cause.** Each replay reads the argument anew, with another order. Steps are matched by their place and name.

**Fix.** An async method's parameter whose type names `HashMap` or `HashSet` does not compile.

**Test.** `crates/core/role/tests/engine/compile_errors.rs`.

**Cost.** Such a method must take a `BTreeMap`, even if it only looks keys up.

**Still open,** in `slips.rs`: a table within a record, a reply or the method's own code. The standard hasher can't be seeded. A constant on `Stored` can't be computed for a type that contains itself, and reading twice to compare orders misses half of the tables with two entries.
