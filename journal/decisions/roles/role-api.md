# The role API and its turn engine

## The problem

A role's author should write ordinary methods, and get state that survives failover, calls that take effect once and fenced effects.
Three things pulled against that. The core has no runtime to park a suspended function in. Any holder must be able to take the next
turn from replicated bytes alone. And every write of a turn is applied and journalled on three peers, so a hot role pays for each one.

Only the chosen designs, in bold in the tables, were built and measured. The others were rejected by argument alone, and have no figures.
The one exception is [series of keys](#series-of-keys), where both sides ran.

## What a turn costs

`cargo bench -p selvedge-role`, one run at commit fecd918, on one core of a 32-core machine with a load average of 2.
The role is called 20,000 times in each second of its clock.

| Case | Time | Writes | Bytes |
|---|---|---|---|
| `list.append` of 100 bytes, the turn alone, on 2 million values | 1.22 µs | | |
| The same with its writes applied, on a new list | 3.21 µs | 2.01 | 155 |
| The same with its writes applied, on 1 to 2 million values | 3.83 µs | 3.03 | 184 |
| `list.read` | 0.57 µs | 0 | 0 |
| `counter.add`, a one-field value, with its writes applied | 1.62 µs | 3.02 | 80 |
| An async call of 1 await | 4.45 µs | 12 | 256 |
| 10 awaits | 44 µs | 84 | 1,722 |
| 100 awaits | 1.4 ms | 804 | 16,400 |
| 1,000 awaits | 101 ms | 8,004 | 163,963 |

JSON is not the main cost of an append: the whole turn, with its parsing, is a third of the 3.83 µs, and the rest
is putting the writes into the tree and taking old ids out. The three writes are the value, the call's id, and the later removal of that id.

## One byte map, and nothing else between turns

| Option | For | Against |
|---|---|---|
| Keep the role as a live object, and replicate snapshots | No parsing | Each turn rewrites everything, and an error can't be undone without a copy |
| Replicate the inputs, and run the method on each replica | Smallest records | Roles must be deterministic across builds, or replicas drift in a rolling upgrade |
| **Replicate writes to one ordered byte map** | Replicas run no role code. Undo is dropping a list. Snapshots and moves need no layout | The role's value is parsed in every turn |

The value is JSON rather than postcard because fields need names for two builds to share it. A type with no fields, like `List`, skips the value altogether.
`List` keeps no length either: it reads its last key, which saves a write on three peers.

## Declaring methods

An enum of messages with one `handle` function can't tie a reply's type to its request. A struct and a trait impl for each method can,
at about eight lines a method. An attribute on the `impl` block costs a proc-macro crate, and gives typed calls, JSON arguments named after
the parameters, and read-only methods from `&self`. A timer is then just a delayed typed call, so there is no separate timer handler.

## Several steps in a row

| Option | Against |
|---|---|
| Replies as later messages | Every sequence becomes a hand-written state machine |
| Keep the future in memory | It dies with the owner, and Rust can't serialise one |
| Lock the role for the whole call, and replay | Calls in a cycle deadlock, and one slow callee stops the role |
| **Journal the steps, and replay without a lock** | Replay is quadratic in the steps, as the table shows; hence the limit of 1,024 |

Four details took the thought.

- **State between awaits.** A replay runs against today's state, not the state that the first run saw. So an async method has no `self`.
  It reaches the state only in `step`, whose result is journalled and whose body never runs again.
- **Races.** If a replay made all recorded results ready at once, `join` and `select` could take another path than the first time.
  The journal keeps results in their order of arrival, and the replay reveals one at a time, with real wakers, since `join_all` polls only woken futures above 30.
- **Cycles.** Having no lock was not enough. Letters go one at a time to each receiver, so in A→B→A→B the second letter to B would wait behind
  the first, which waits for it. A letter to an async method is therefore acknowledged at once, and its reply comes back as a letter.
- **Errors.** "An error undoes the turn" would undo the refund in `refund; return Err(..)`, but not the withdrawal before the await.
  So in an async method the step is the atomic unit. For the same reason, a call whose code has changed is parked rather than failed: failing it would leave the work half done for good.

The fingerprint of a step leaves out arguments. With them, adding an optional parameter would park every call under way.

## Remembering calls

A cap on remembered ids needs a count, and an exact count is a fourth write in every turn. Instead each entry's size is rounded up or down to
16 KiB units by its key's hash. The sum is right on average, removal takes back exactly what was added, and the counter is written in 1 to 3 turns
of 100 (the .01 and .03 in the table). An id is old only if both the owner's clock and the newest caller's say so, so one clock that jumps ahead wipes nothing.
Errors are remembered too. Otherwise a delayed copy of a rejected call could succeed after its caller was told no.

## Series of keys

The Python client gave every call a random idempotency key, which a role keeps for a day. That was thought to make it slow.
It did not, but it would fill a role's 1 GiB in a few hours, after which the role refuses everyone's writes.

| Key | Median append, three runs | Role's growth for each append |
|---|---|---|
| None, so a retry may run twice | 2.08 to 2.19 ms | Not measured |
| Random | 2.30 to 2.37 ms | 314 bytes |
| **From a series** | 2.15 to 2.28 ms | 76 bytes, all of them the value's |

Each run made 2,000 appends of each sort in turn, from one thread to five local peers, on a 32-core machine with a load average
of about 55. The row without a key also skips the client's own encoding of arguments.

A shorter memory for the client's own keys was not built: a late retry would then run twice, silently. In a series, a late copy of an
earlier call is refused. The client leaves a series after an unknown outcome, so that the caller can still ask with that key.
The sweep sends no such keys; the engine's and the Python client's tests cover them.

A key used to expire while its async call still ran. Retrying with the key is how a caller waits for such a call, so after a day and 100,000
other keys the retry began it again. A reading found this, and a test showed the call's first step running twice. Such a key now counts as new.
Skipping it in place would have held up the forgetting of every key behind it.

## Fields that an old build does not know

A `#[serde(flatten)]` catch-all in every struct relies on the author having added it one release earlier. Merging the old JSON into the new
brings back map entries that the method removed. The engine instead reads the stored value and writes it again unchanged: whatever vanishes is unknown to this
build, and only that is grafted onto the new value. A field renamed by an alias also vanishes, and grafting it would make a duplicate that no build can read,
so a graft is kept only if it reads back as the new value. Array elements have no identity, so one that an old build changes loses its unknown fields.

## A full outbox

Failing the turn would drop a one-way message because some other role was slow. The turn is put off instead: the caller is told to retry, and nothing is recorded.
Roles get four times the room that clients get, so that work already inside can finish. [Cycles of full roles](cycles-of-full-roles.md) need a further rule.

## What went wrong

`drain --wait` hung in its first live test, though the drain had finished in 3 s. It watched the client's view, and an idle client is silent by design,
so that view never changed. It now asks a peer in each round.

## The rules in detail

- A one-off timer whose method fails is tried again after 1 s, doubling to 256 s.
- An outside resource's `Err` is retried after 0.4 s, doubling to 6.4 s. A call to it that takes 10 s is logged.
- An idempotency key takes about 250 bytes of a role's state, plus its reply.
