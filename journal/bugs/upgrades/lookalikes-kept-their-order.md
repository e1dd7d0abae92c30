# Records that look alike kept their newer fields in the old order

An old build reversed a list of two beds that differed only in a newer field, and the new build found the sums in their old order. A record that was put in ahead of its like took that one's fields in the same way.
A review of the [trials](trials-took-copies-for-edits.md) found the first, and a test of this fix the second. A trial altered all the elements of a list together, so it could not tell them apart.

Such *twins*, at any depth of a list, are now ranked and altered apart like named records. The turn waits unless each altered one comes out where its fields were put.
A twin is found in the stored value by its contents, since an earlier step of the turn may have shifted the list. One without newer fields is tried too: a method that sorts and then reverses can leave one altered twin in place, but not both.

Tests: `trials.rs` in the engine's tests. Cost, only on a build that lacks some fields: about 2 log2(n) more runs for n twins. For 8,000 that took 6 s on a busy core, so the turn waits instead once those runs would write over 2 MiB.
It also waits if the twins have no field that can be altered, even if the method leaves the list alone.

## Why trials stay

A rule without trials would end their leaks and their loops: an old build writes no value in which a record, other than the role's own value, has fields that it does not know. It can't be narrower, since a swap of two lookalikes writes the same bytes as a turn that leaves them alone.

We tried refusing whatever needs a trial. It fails two tests of the second release, `a_new_field_survives_an_old_build` and `no_mix_of_builds_loses_a_field_or_gives_it_to_another_record`.
After a rollback, no such record could be edited, and a role with one in its value would take no write. That release promised a rollback in which only migrated roles are refused, and advised keeping records that change in a map.

No rule keeps that promise and never hands a field on. On the old build, `Bed { room: old.room, guest, ..Bed::default() }` and `Bed { guest, turn: 0, ..old }` are the same function, and on the new one only the second keeps the sum.
