# Trials took a copy of one record for an edit of another

On an old build, `self.left = self.right.clone()` left `left` with its own newer field. So did a swap that also counted, and a shift of a map's entries.
A [trial](newer-fields-lost-or-inherited.md) altered all the records of a type in the same way. The difference then showed in each, wherever it had come from.

Changed records are now tried apart from those that look untouched. Records with different unknown fields are ranked, and there is a run for each value of each bit of the rank.
So of any two, each is once altered without the other, and a record is an edit only if all its runs say so. One run for each record would be quadratic, and another step for each fits no flag and no small integer.

Records that look untouched were at first ranked only among lookalikes. But `Bed { turn: right.turn + 1, ..right }` can look just like the record that it replaces, and kept that one's fields.

Cost, only on a build that lacks some fields: about 2 log2(n) runs in place of one, for n written records whose unknown fields all differ.
The elements of one list were still altered together, so [lookalikes changed places there unseen](lookalikes-kept-their-order.md).

## A trial that does not end

A method that counts round a ring until it meets the stored index never ends on an index that is one too large. The peer restarted, and the sound method was set aside, on the new build too.
A trial's panic was also logged as the method's.

Trials now run under the name `$trial`, so that is what the watchdog sets aside. The role then makes no trials, and refuses each write that would need one. The new build needs none, and goes on with no operator.
Text is altered before numbers, since it seldom steers a loop. The restart remains, once for each such role. A thread of its own would not save it, since a thread that is stopped keeps its memory.
Doing without trials would hand fields to other records in silence, which is worse.

Tests: `trials.rs` in the engine's tests. Two are known issues: the restart, and a new record that copies a field of the old one.
