# A step takes its input, and a replay that differs parks

**The problem.** A replay knew an operation by its name alone. A method that went through a hash table got another order in each replay, so it took one element's step twice and another's never, and then succeeded.
[Three rounds of detection](../../bugs/roles/hash-tables-doubled-steps.md) each left a gap: a table that a helper makes, or that a foreign type hides. A clock or a static did the same, and so did a new build that computed another amount.
The detection also refused sound methods that only carried a table.

**The rule.** A step is a plain function, so all that it learns from the method is its input. The journal has a digest of each operation's input, and a run that differs in one is void.
The run that ends a call has therefore asked for exactly what was done, and computes the result from what that gave. Nothing needs to know why a method is not deterministic.
Joins and selects need no rule of their own: another winner either leads to another operation, which parks, or only to the result of a run that could have happened.

All detection is gone: `Stored::is_unordered`, the search of type names, and the macro's scan of parameters and `let`s.

## How a closure is kept from capturing

| Option | Outcome |
|---|---|
| Compare only the arguments of calls | The failing test hides its element in a step's closure. |
| Any closure, with a constant assertion that its size is 0 | Its message is ours, but it is evaluated only when code is generated. `cargo check` and editors would pass, and a library would fail in its user's build. Not built. |
| A `fn` pointer | Chosen. The compiler refuses a capture while checking types, and names each captured variable. |

The compiler does not say what to write instead, and `on_unimplemented` can't apply, since no trait is involved. But it quotes the first line of the signature, so the advice is a comment on that line. `compile_errors.rs` checks that it is shown.

A step gets its input as it reads back from JSON, unless it is plain. Otherwise an `Rc<RefCell<_>>` would pass values out, and a foreign type's skipped field would pass them in unseen.

## What the journal keeps

None of the first four was built. Each fails a case that is now a test.

| Option | Fails on |
|---|---|
| A hash of the JSON | A `HashSet` as input, and any new field |
| The JSON, read back and compared with `is_same` | 100 steps with a chunk would store 400 MiB. A new optional parameter that is used parks the call. |
| A hash that ignores order, and fields at their defaults | A list's order counts. An old build can't know that the default in its `rest` is one. |
| A hash for each field, found through serde | A struct with a `rest` is written as a map, and serde then does not report a skipped field. So `None` within one build would pass for a field of another. |
| A sum for each field, found through `Stored` | Chosen |

Each leaf is hashed with its place in the value, and the hashes are added, so a table's order does not count. Each field's path in the type has its own sum, and a replay compares those that both sides have.
Within one build that loses nothing, because the common fields decide which others exist. The cause can name the field.

Foreign values go through a serde serializer, and get one sum. serde writes a set as a list, but `collect_seq` sees the collection's type, whose name tells them apart. That is a detection of hash tables again, but now a miss parks a call, where it gave a wrong answer.

A call's arguments are already JSON when the flow gets them. The journal also has that text's hash, so a replay reads them only if it differs, and no call outside an async method pays anything.

Entries with an input are a new variant. Those of earlier releases are compared by name, and `under_way.rs` finishes five calls from a state that `954cd35a` wrote.

## What it costs

`benches/turns.rs`, in the dev profile (`opt-level = 2`, with debug assertions), three runs each. The two programs ran side by side on a busy machine. Before, the steps captured their values.

| One call of | Before, µs | After, µs | Bytes written before | After |
|---|---|---|---|---|
| 100 steps with a number, no await | 101 to 108 | 84 to 129 | 1,816 | 1,816 |
| 1 such step and a sleep | 15 to 16 | 12 to 16 | 371 | 399 |
| 10 of each | 137 to 154 | 131 to 162 | 2,910 | 3,190 |
| 100 of each | 3,153 to 3,285 | 3,971 to 4,209 | 28,518 | 31,318 |
| 1,000 sleeps | 148,000 to 167,000 | 222,000 to 246,000 | 220,963 | 234,963 |
| 100 steps with a record of three fields, replayed once | 228 to 263 | 273 to 320 | 6,510 | 11,524 |
| The same with 1,000 records each | 6,653 to 8,920 | 18,569 to 23,522 | 6,822 | 11,836 |

So a new step costs about 1 µs as before, and 14 bytes more, with 12 for each field. Each replay of an operation costs about 0.1 µs more, and 0.07 µs for each small record in its input.

## What users lose

- Capturing steps must be rewritten.
- A build that changes an input, even a timeout's limit, parks the calls that have passed it. Accepting a shorter delay was considered, since timers may be late. But a method that asked for a second would then sleep for a year.
- A method that goes through a `HashSet` parameter used to be refused before it did anything. It now takes its first step and parks, until a replay has the same order by chance. Replaying each first turn before it commits would catch most, at the price of a replay for every call. It was not built.

**What no journal can see.** Two different functions under one step's name, with the same input. Their addresses and lines change from build to build.

**Tests.** `tests/engine/inputs.rs`, `under_way.rs`, and `api/outline/tests.rs`, which compares 1,500 drawn trees with each other and pins the sums.
