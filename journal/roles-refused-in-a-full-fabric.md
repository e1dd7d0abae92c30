# Roles refused calls in a full fabric

**How it showed.** An independent tester filled five live peers of 64 and 96 MiB. Calls of a few roles then got 503 for a full disk, until a pin was dropped.

**Cause.** The roles had used up [what the reserve lets them grow by](../docs/formats.md#the-reserve). The tester's couriers store a chunk in each call, so in a full fabric their calls wait, and stay in their roles' states.
A run that logged the budget showed one peer's roles growing from 110 to 475 kB in the 19 s after it filled. It then refused growth with 4.0 MB free: 2.0 MB to compact a segment, and the rest for a checkpoint, takedowns and votes.
That is the rule, and it stays, since deletion needs that room. The manual now gives the amount.

**A bug beside it.** Seven seconds after the drop, eight roles refused a call for a peer's *memory budget*. A replica says only that it has no room, and the owner guesses the reason from the view.
The owner kept that word until the role's next turn, by when the view no longer called the disk full.

**Fix.** The word of a holder that was full lasts only while the view calls it full. If it lacks memory too, its answer to the next record says so.

**Test.** `a_role_grows_at_the_first_call_after_its_replicas_have_room_again` in `peer`'s `wire/space.rs`.

**Cost.** One call may grow a role beside a holder that lacks both. No format or protocol changes.

**Left as it is.** While a segment is being copied, the copy counts against the roles as well as the room that is kept for it. So roles near the limit were refused for 0.7 s, and callers try again.
Crediting the copy would let roles take the room of the next compaction whenever chunks arrive during one.
