# A role outgrew its replicas' disks

**How it showed.** In a test with a roomy owner and two full replicas, appends went on until the replicas took no more records. Calls then ended as unknown, and neither replica had room for a checkpoint.

**Cause.** Only the owner's disk was asked whether a role may grow. A full peer gives its roles away, so on a nearly full fabric the owner is the holder with the most room.

**Fix.** A replica with no room for growth says so with the flag that it already has for memory, and the owner then lets the role only shrink. It does so only if the slot can't do without it, so that one full disk among sound ones stops nobody.

**Test.** `a_role_stops_growing_when_its_replicas_are_full_though_its_owner_is_not` in `peer`'s `wire/space.rs`.

**Cost.** An owner of an older build words this refusal as one of memory.
