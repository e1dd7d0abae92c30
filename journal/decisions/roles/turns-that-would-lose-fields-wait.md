# A turn that would lose a newer build's field waits

[A stricter rule](a-turn-writes-only-the-record-that-it-has-seen.md) has replaced points 2 to 4 below.

[Stored types](stored-types.md) left two slips that [seemed beyond any rule](../../bugs/roles/raw-json-set-later-fields.md#what-no-rule-can-do).
An old build that rebuilt a record with `Rest::NONE` dropped its newer fields, and a client's raw JSON could set them. Each had an expected failure.

That argument showed that no build can *take* both turns of a pair rightly. It gave up on refusing them, because that also stops the sound program.
But a wait costs time, and the slip costs data. So the question is how few turns need to wait.

## The rule

The engine gives each record with unknown fields an *origin* as it reads it from the state or from a role. The origin lies beside the fields, behind the pointer in `rest`, so moves and clones keep it.

1. Only records with an origin are stored or sent. Whatever a method parses itself has none, and neither has raw JSON in an untyped call.
2. No new record stands where one with unknown fields stood, even if the old one is kept elsewhere. An index is a place only in a list whose elements have not moved.
3. A record ends only in a method or step that does nothing but delete, and change numbers and flags. A record that was given ends unless it is passed on.
4. No bare copy is made of a record that stays.

`drop_rest` and `#[stored(removed = "..")]` give fields up. An entry that is removed unread can't have been taken apart, so that always goes through.
Nothing is run twice and nothing is repaired, unlike [the trials](../../bugs/upgrades/an-old-build-guessed-which-record-was-which.md). A wrong judgement can make a turn wait, and never hands a field to another record.

## Options

`wardrobe.rs` in the engine's tests draws 12,000 turns over ten kinds of place and seven ways to move a record, with a drawn build for each role that changes on the way.
Its old source has every slip. 7,585 turns are sound: they have no slip, and overwrite nothing.

| | Turns that end wrong | Turns that wait | Sound turns that wait |
|---|---|---|---|
| As before | 491 | 0 | 0 |
| Refuse every unknown field (03cdd40a) | 0 | 7,208 | 4,091 (54%) |
| **The rule** | 0 | 2,413 | 0 |

Refusing everything is far less code, and would delete `Rest`. It also breaks every program's source, and a rollback stops each role that has used a new field.
Only its rule was built, for these figures. `examples/upgrade` rolls back under load with no failed request under the chosen rule.

## Rules that were too narrow

These were tried on paper. Each has its case in `custody.rs`.

| Rule | What gets through |
|---|---|
| Compare the value under a key before and after | A record that is rebuilt under another key, or in a message |
| Count unknown fields before and after | One record is rebuilt while its twin is cloned. Or the old one goes to a history, and a rebuilt one takes its place |
| Wait only if the turn makes a new record of that type | The record becomes another type, or its parts go into a message or a string |
| Let raw JSON pass if it equals a record that the turn has read | A client sends that very text |
| Judge an async call when it ends | Its earlier turns have committed the rebuilt record by then |
| Leave reads alone | A read that a role calls returns the record rebuilt |

## Rules that were too wide

- A step had to keep each record in its input, since a replay can't tell whether it did. A step that only adds up a price then parked. Now its recorded result begins with a space if the record is still held.
- Any new record of a type that the turn had fetched counted as a copy. That refused a turn which edits an entry and adds another record. An entry that is written back no longer counts.
- Any changed string counted as a record's part. That refused setting a tagged enum to its empty variant.
- Closing foreign fields would have spared following records through them. Data with a removed field there could then not be read at all. So serde finds them, through a thread-local list.

## What the rule does not judge

A turn may read the role's value or scan a map, and make a *different* record or message of what it saw, while the original stays whole.
The till of `examples/upgrade` does so with each sale. If a later turn deletes the original, its fields go with it, as in any deletion.
Two such turns may have been meant as one move. To stop that, no turn could read a record with unknown fields and write anything, which is the other design.
The same holds for a deletion that leaves one of the record's numbers in a counter, and for a client that reads a record, deletes it and makes another.

An old build still ignores a parameter that it lacks. The newer build's author chooses that, by adding an `Option` and no method.

## Cost

Instructions for one call with its writes, by callgrind, over 500 calls of the cases in `benches/turns.rs`, in the dev profile. Five timed runs on a busy machine differed by up to 40% among themselves, so they could not show this.

| | Before | After | |
|---|---|---|---|
| A list's append | 18,861 | 19,836 | +5% |
| A counter's add | 16,920 | 17,994 | +6% |
| An edit of a record in a map | 23,627 | 26,018 | +10% |
| A client's read of 100 records | 571,858 | 570,116 | 0% |
| A call of 10 awaits | 989,254 | 997,005 | +1% |
| An edit of 100 records | 856,023 | 1,003,180 | +17% |
| A record that is replaced unread | 18,910 | 25,646 | +36% |
| An edit of a record with a newer field | 31,355 | 138,381 | 4.4 times, or about 15 µs more |

With no unknown field, a turn pays about 1,000 instructions, and each insert looks its key up once more. An entry that is replaced unread must be parsed, since only that shows what it has.
The first version remembered only the last four entries that it had parsed, and an edit of 100 records took twice as long.
