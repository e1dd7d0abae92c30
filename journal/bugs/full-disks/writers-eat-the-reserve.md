# Pins and roles used up the reserve

**How it showed.** Three full peers of 64 MiB took 50,000 second pins, and after a restart none could record its start. On another full fabric, roles grew until they were refused; a drop then freed nothing, and a takedown erased nothing.
Peers that were filled with no size and then given one could never compact their 64 MiB segments.

**Cause.** Only new bodies were checked against the reserve. Pins and learned names were not, and roles were allowed the very space that compaction copies into. A segment could also pass its limit by a whole batch, so the reserve did not always cover one.

**Fix.** `Budget` gives every writer a limit, and each keeps back the live size of the largest segment: bodies and pins, role growth, names, then role records. Takedowns, seals and votes come last.
A segment ends before the write that would pass its limit, and older, larger ones are split. If no segment fits beside the next role checkpoint, one may use that room too, since it gives it back.
A folder that starts with too little room to shrink gets the leeway of one that is over its size. A full holder frees dropped chunks before it has caught up, as catching up may need that room.

**Tests.** `further_pins_leave_the_reserve_alone` and `roles_and_bursts_of_chunks_leave_room_to_compact` in `peer`'s `wire/space.rs`; `a_peer_that_starts_within_its_size_but_could_not_shrink_has_room_to` in `quota.rs`.

**Cost.** Roles on a full fabric stop growing sooner: by about 19 MiB on a peer of 2 GiB or more. Chunks leave 8 more bytes for each slot. No format or protocol changes.

**Options that lost.** Letting compaction borrow beyond the size whenever it is stuck does nothing for a peer with no size, and breaks the promise of the size in ordinary use.
