# One role took the room that all had to grow

**Found by** [the outside check](../../reviews/outside-check-of-42cdcdf4.md), in which 59 of 160 lists refused appends in a full fabric.

**Cause.** All roles stopped at the same level of the reserve, so the first that reached it stopped the rest until a pin was dropped.

**Fix.** A role leaves the others as much as it takes itself, up to a thirty-second of the reserve's base. So the largest stop first. The level at which all stop has not moved, since freeing needs what is below it.

**Test.** `a_role_that_grows_in_a_full_fabric_leaves_room_for_the_others`, which was the expected failure.

**Cost.** In a full fabric, a large role stops 64 KiB earlier on a peer of 64 MiB, and 2 MiB earlier from 2 GiB up.

**Still open.** A call is judged by the room before it, so on a small peer one large call passes both levels. Judging it by its growth would refuse turns that the engine was told had room, and a refused timer then [holds up the others](../roles/memory-that-was-never-freed.md). Roles that all grow still use the reserve up, as P57 says.
