# Roles, tried with two builds

An independent test of `9c0d778b` to `99733717`, on real peers. One program with nine stored types was built on the last release and on the change. Each find repeats, and passes without its trigger. The causes were read. [Some are mended](../bugs/roles/order-in-foreign-values.md).

## Finds

| Find | The last release | Cause |
|---|---|---|
| A foreign type that writes a hash set as one string, as OAuth's scopes do, can't be stored. A role that has one from the last release refuses every call and read | Works | `loss.rs` compares strings by their text, and no migration can fix the order |
| After a rollback, a turn that only counts sorts a foreign list that it reads as a set. It also drops a new field's `null`, where absence means something else | The same | `loss.rs` ignores arrays' order and nulls |
| An async method that reads a client's UUID in capitals from a `list`, as `Foreign<Uuid>`, is parked for good | Works | Each reply must be spelled exactly, though it may hold a client's JSON |
| A timer that the last release set by an untyped call, with a UUID in capitals, does not fire after the upgrade. Health is `healthy` | Works | Only the new release marks a free spelling |
| Nor does a timer fire whose foreign argument has its crate's earlier spelling, though `on_migrate` has rewritten the value and maps | Works | A migration is not given timers' arguments |
| An async method that sends 800 KB of text to 90 roles fails after 84 | Ends in 9 s | The new limit on inputs counts an argument's texts in full |
| A stamped async call changes its role after the stamp's end, and after a stamped read has shown no change | Refuses that read | The date and the read's wait cover only turns |
| With any text as its stamp, a request with no token makes the gateway ask a catalog's owner. With no quorum, it gets 503 and a peer's name after 10 s | 401 | `settle_dataset` runs before tokens are checked |

## What held

- Foreign hash sets, `f32`, `f64`, `Option<u128>`, `i128`, an untagged enum and a UUID, and also `Value` and nested hash tables, came through the upgrade in a role's value, a map, a timer and a sleeping async call. An old build that would narrow an `f64` waits.
- 640 stamped calls from 16 clients each acted once. Stamped calls succeeded past a paused and a killed owner, and an old stamp is refused for a change and taken for a read.
- Of 60 timers that the last release set, the 46 that were due under right clocks fired within about a second, through an upgrade and a crash, and none fired early or twice. All peers then restarted five minutes slow: twelve more were 47 to 97 s late, and two had not fired by then. That fits a minute for each change of owner, but those minutes add up, so several restarts can still double a timer.

## Altered tests

| Test | Verdict |
|---|---|
| `role show`'s keys in `test_python_client.py`, `inspection.rs`, `keys.rs` and twice in `replays.rs` | As strict, by reading. Two now check the bytes too. No test has a key for which there is no guess |
| The script of a deletion that commits late, whose reads now carry the stamp | Weaker. The original still fails, so the promise was narrowed. Its read of the list now outlasts the fault, so that of the file tests nothing; with the file first, it passes too. On the last release it can't run |
| The script of a fan-out, which now expects the new limit's error | Weaker. It shows that no peer restarts, but the call was within the limits of its day, and had to end. Its control can no longer pass |
| The script of small roles, cut from 40,000 roles in 512 MiB to 5,000 in 128 | It passes now, and fails on the last release, for the refused call. But the 200 MiB of slack hide any excess at that size, so it does not show that memory keeps its bound |
