# An old build guessed which record was which

**How it showed.** Independent testers on live peers, and tests of [earlier fixes](an-edit-passed-for-another-element.md), found four turns in which an old build lost a newer field or gave it to another record. A review of this fix found the fifth.

| The turn | Why trials showed nothing | Now |
|---|---|---|
| Replaces a record that has only enums | An altered variant can't be read. | serde's error lists the variants, and those are tried, after all other fields. |
| Removes one element and edits another, only if all values are as expected | A trial that did nothing counted as an edit. | A removal waits unless a trial removes something too. |
| Has two records of a large list trade values | Only small lists were tried apart. | Any list is, if its order has changed. A hash set has no order. |
| Takes a record out of a map or a field, and changes all its values | No value was the same. | If a new record of its type is written, the removed one is altered. The turn waits if that changes the new one. |
| Replaces a record in a list of pairs | Only a list's own objects were altered. | So are those in its tuples and lists. |

Running out of trials used to clear a record that looked untouched. It now refuses the turn, so one budget is enough, and time can be a budget too.
A tester had seen a method of 500 ms that pops 70 records hold up its peer for 12.6 s. No trial now begins after 2 s. The same script got 503 after 3.0 s, and other calls waited at most 2.8 s.

**Tests.** `shown.rs` and `trials.rs` in the engine's tests. On live peers, no value was wrong in 3,000 random turns, or in 252 on records with many enums. Of 1,500 harmless turns, 136 were refused, as before.

**Cost,** only on a build that lacks some fields. A slow method that shortens or reorders a list waits for the newer build, and each attempt holds up the peer for 2 s and three runs. Reordering a large list takes 2 log2(n) more runs.
A turn that reads and removes a record, and writes another of its type, takes two more for each field. A removal from a list waits if the method checks every field of a record that stays.

## What stays open

An old build sees only what a method does to the fields that it knows. Each pair below does the same to those, and the second release promises the turn on the left.

| Must be taken | Must not be |
|---|---|
| `bed.guest = guest` | `bed = Bed { room: bed.room, guest, ..Bed::default() }` |
| `row.pop()` | The same, but for the turns 2 and 1, `row.remove(0); row[0].turn += 1` |
| `row.swap(0, 1)` | Swapping each known field of the two |
| `remove`, and `insert` of a new record | `remove`, and `insert` of the old one with each known field overwritten |

In the first and last, even the old build's source can be the same, and only the new build says which was meant. So no rule takes the left and refuses the right.

Two more differ only on values that no trial reaches, or at a price for every turn.

- A record with nothing to alter, such as one empty list of structs, is replaced by its like. Refusing what no trial has shown would refuse every write to a role with such a record, and every write by a method that first looks a name up in a list of names. `what_the_second_release_took_is_taken` has both.
- Two records trade a value and are then sorted by it, so the list looks untouched. Trying it apart would add a dozen runs to each write of a value with a list, and stop all slow methods there.

`known_issue_` tests show these two, and the first two pairs.

## What the time limit refuses

An independent tester on live peers found that it also refuses a quick edit of every entry of a large map: sometimes from 2,000 records with unknown fields, and always from 5,000, on a busy machine. The second release took 10,000 in 0.7 s, with no trials.
Such a turn waits for the newer build, and nothing is lost. The limit stays, since without it the same turn holds up every other role on its peer for as long as its dozens of trials take.
