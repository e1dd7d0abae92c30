# A nested hash table doubled and skipped steps

**Found by** a review of the fix that refused hash tables as parameters of async methods.

**How it showed.** A method went through a `HashSet` within its argument, with a step and an await for each element. Some were seated twice and others never, and the call succeeded.

**Cause.** Each replay reads the value again, and so gets another order. The journal knows a step only by its name.

**Fix.** Every stored type says whether its value has a hash table, and a foreign type's name does. A method that has been given one, by an argument, a step or a reply, may end in that turn. If it awaits, the turn is void: a first one is refused with the cause, and a later one waits for a mended build. The macro also refuses a `let` or a `for` that names a hash table outside a step. Refusing every mention was tried first, and broke a sound method of `read_back.rs`.

**Cost.** It also stops a method that only carries such a table across an await. Nothing shows whether a value was gone through. `any_value_comes_back_as_it_was_or_is_refused` has such a method, and now takes that refusal for values with a set.

| Option | Why not |
|---|---|
| Give each replay the same order | The standard hasher's keys can't be set |
| Put the order in the journal | The call would stop after its first step has committed, not before |
| Stop only when a step's name repeats | One step has then committed, and the mended build would replay it as another element. It also misses a method that takes any one element before an await, and again after it |
| Fingerprint a step's closure | Safe Rust can't see what it has captured |

**What no engine can see.** A helper that builds its own table is like one that reads the clock. Both break the manual's rule that a method depends only on its arguments, state and context.

**Tests.** `an_async_method_that_was_given_a_hash_table_is_never_replayed`, and a case in `compile_errors.rs`.

**An independent test of this fix** found two gaps. A table with one entry passed, though the method could add to it, so now none does. One within a foreign struct is still unseen. Reading it twice and comparing would catch it only by chance.

**A later one** found that an `Option<HashSet<_>>` which arrived as `None` passed, and the method made a table of it. An absent value and an empty map now go by their type's name (`a_table_that_is_absent_counts_too_since_its_default_is_one`). A table within an absent struct is still unseen, as a helper's is.
The standard hasher counts the tables that a thread makes, which would show every one. But safe code can't read that count, and it would also refuse each helper that only looks things up in a table.
