# An unloaded role keeps its generation

**Problem.** The first call to an idle role was a whole activation: the owner's seal, the others' seals, fresh contact with a majority, and then the record. That is three syncs in a row.
[Asking for contact more often](../../decisions/disks/large-stores.md) had helped only fabrics of under 32 peers. In larger ones, one such call after another still waited 240 ms each.

**Rule.** An owner that unloads a role notes the slot's epoch on its own replica, in memory. Any change to the replica wipes the note. If a call finds the note, the same epoch and majority contact,
the role goes on in the same generation. Otherwise it is activated as before. So is a declared role, one with a runaway, and one whose holders were short of room.

**Why it is safe.** Unloading sends and stores nothing, and takes only a role whose records have all committed and that has no timers, effects or callers. So no other peer can tell such a role from one that stayed active.
An active owner may be deposed without knowing it, and the seals deal with that: its next record is refused, and its readers' witnesses show the later seal. No generation gets a second process, since the note dies with this one.
It gets no second history either, since the log is as that process left it.

**Also gained.** `on_start` no longer runs after each idle spell, and an outside resource gains no row for one.

**Not tried.** Sealing the others beside the owner's own disk would save a real activation one sync. But an owner with a stalled disk would then depose a sound one.
