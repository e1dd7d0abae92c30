# Roles refused calls in a full fabric

**How it showed.** An independent tester filled five live peers of 64 and 96 MiB. Calls of a few roles then got 503 for a full disk, until a pin was dropped.

**Cause.** The roles had used up [what the reserve lets them grow by](../../../docs/formats.md#the-reserve). The tester's couriers store a chunk in each call, so in a full fabric their calls wait, and stay in their roles' states.
A run that logged the budget showed one peer's roles growing from 110 to 475 kB in the 19 s after it filled. It then refused growth with 4.0 MB free: 2.0 MB to compact a segment, and the rest for a checkpoint, takedowns and votes.
That is the rule, and it stays, since deletion needs that room. The manual now gives the amount.

A later run of that scene had 38 of 160 roles refuse calls until the drop. Its record fits the same rule: the refusals named two full peers, began only after the fabric had filled, and struck appends alone.
In those ten seconds, all 320 reads of roles, 19 deletions of roles, 5 drops and 4 takedowns succeeded. The budget itself was not logged.

**A bug beside it.** Seven seconds after the drop, eight roles refused a call for a peer's *memory budget*. A replica says only that it has no room, and the owner guesses the reason from the view.
The owner kept that word until the role's next turn, by when the view no longer called the disk full.

Two other independent testers found more of it: 22 of 30 roles refused their first call long after a real shortage of memory, an owner with room was blamed for another holder's disk, and in an upgrade old owners blamed memory for a new holder's full disk.

**Fix.** A holder says which of the two it lacks, and its word refuses calls for 1 s. After that the owner asks again, and tells the caller to wait. A refusal for a disk names a holder that is full.
A holder says nothing of its disk to an older owner, which can only take that for memory.

**Tests.** `a_role_grows_at_the_first_call_after_its_replicas_have_room_again` and `a_role_stops_growing_when_its_replicas_are_full_though_its_owner_is_not` in `peer`'s `wire/space.rs`; `roles_grow_at_their_first_call_after_a_replica_has_memory_again` in `wire/memory.rs`.

**Cost.** The first call after a shortage takes one more try. There is one new message. A role that an older build owns can [outgrow a full replica](../upgrades/role-outgrew-its-holders-in-an-upgrade.md), as under 020da4d.

**Wrong guess.** That it was enough to drop a full holder's word once the view called it sound. That left the same bug for memory.

**Left as it is.** A fabric that 020da4d has filled is past this release's limit for roles, so once it is upgraded they can't grow until something is deleted. The refusal now says why.
While a segment is being copied, the copy counts against the roles as well as the room that is kept for it. So roles near the limit were refused for 0.7 s, and callers try again.
Crediting the copy would let roles take the room of the next compaction whenever chunks arrive during one.
