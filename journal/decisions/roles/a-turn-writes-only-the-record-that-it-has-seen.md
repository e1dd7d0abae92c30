# A turn writes only the record that it has seen

**The problem.** [The earlier rule](turns-that-would-lose-fields-wait.md) judged each turn by whether a record ended in it. So an old build could copy a record's values in one turn, and any build could delete the record in the next. The newer fields were then gone. [Marking the copy](../../reviews/role-changes-were-tried.md#a-move-in-two-parts) only put that off.

## The rule

A record is *seen* if it has fields that the build does not know, and the work could have read it. Whatever that work writes for the fabric must be one of these:

1. What was there before, or less.
2. Something inside every record that it has seen. So one record may be edited, and two may not.
3. Such a record as it was found, unless it lay inside another.

A new key and a message's address may be made of values, so all seen records must lie under them. An async call has seen all that it was ever given.

**Why it is sound.** Take any value that an old build has derived from a record. By 1 to 3 it lies in that record or in a clone, beside the newer fields. So whoever deletes a record later deletes all that came of it, or leaves a whole copy. The argument is about one turn, and needs nothing of later ones.

**Why nothing narrower is.** For each write that it refuses, there is an old program that makes the same write from the record's values, and a new one that adds the field there. The engine sees the same bytes from both. Each of these was considered:

| Let through | What is then lost |
|---|---|
| Any edit under the same key | A name goes from a list of guests to a list of names in one value, and the guest is popped later |
| Edits of several records | One is merged into the other, and deleted later |
| Numbers and flags outside the record | A balance is copied without its new currency |
| A record with other arguments beside it | The receiver stores the summary, and not the record |
| Anything, if only the role's own value has newer fields | It is copied to another role, and then reset, or its role deleted |
| Errors for a role | The text has the values |

**What it leaves alone.** A client's read goes on. What a client then does is its own order, and a client of the last version would drop the field under any rule. It gets nothing of a record that ends, as before.
Which entries are deleted, their order, and a timer with no argument may depend on a record, but hold no value. A copy within one record is an edit, and that record keeps its fields. An old build still ignores a parameter that it lacks.

## Against refusing every unknown field

That was 03cdd40a. It is sound too, and simpler, but it fails clients' reads and every edit, and needs every program's types closed.
The tills' rows ran in the example's rollback and the engine's tests. The others are from reading the programs.

| After a rollback | The earlier rule | This rule | Refuse all |
|---|---|---|---|
| The till of `examples/upgrade`, which edits its value. That has gained a field | Sells | Sells | Waits |
| That till as it was, which also moved old sales into a map | Sells | Waits | Waits |
| The ledger of `examples/sqlite-ledger`, if its value gained a field | Books | Waits | Waits |
| Lanternway, if `Release` gained a field: clients' `latest` and `open` | Go on | Go on | Wait |
| The same: `request`, `claim`, `complete` and `expire`, which put it in a tuple or count it | Some wait | Wait | Wait |
| The same: `tally` and `report`, which read none | Go on | Go on | Go on |

So the price is real: after a rollback most writes of a role that has used a new field wait, and its reads go on. A field that ships one build ahead avoids it, as does a new map. The example now uses a map.
In `wardrobe.rs`, which now also copies in one call and discards in the next, 5,859 of 12,000 drawn turns wait and none ends wrong. The earlier draw had 2,413 wait, and 7,208 when everything was refused.

**A trap.** A field that was *removed* looks like a newer one. The catalog of datasets has lost four from its value, which the earlier rule carried along. Under this one an upgraded catalog could write nothing. A comparison of the releases' sources found three, and the frozen sample showed the fourth. It now names them, as Lanternway's `Release` does its two.

**A wrong guess.** A record that came back unchanged from a step counted as a second one, so the call could store neither. Equal texts that a call is given are now one record.

The rule deletes the likenesses, the records that a call still holds, and the mark on a step's result.

## Cost

A turn with no unknown field no longer builds and drops the empty tables, which now lie behind one pointer. These are instructions for a call and its writes, by callgrind over 500 calls of `benches/turns.rs` in the dev profile, with only this change undone.

| | Before | After | |
|---|---|---|---|
| A list's append | 22,038 | 21,241 | −3.6% |
| A counter's add | 19,963 | 19,176 | −3.9% |
| An edit of a record in a map | 28,358 | 27,742 | −2.2% |
| A record that is replaced unread | 27,871 | 26,511 | −4.9% |
| An edit of 100 records | 1,020,530 | 1,035,613 | +1.5% |

That is about 800 of the 1,000 instructions that the earlier rule had added to a plain turn.
