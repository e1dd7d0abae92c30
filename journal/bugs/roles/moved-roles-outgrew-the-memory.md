# A peer copied a slot's roles whatever its memory

A small peer joined four large ones and copied roles of nine times its budget, which is over three times its memory. Only owners checked the budget, and only for turns.

A peer now copies no role that it lacks once its roles and unfinished copies take twice the budget, which is four fifths of its memory. It logs that, and the slot's comparison asks again later.
The limit is not the budget itself, since a failed peer's share must fit beside roles that have filled it. Roles that the peer has still catch up, so they can be shrunk or deleted.

Test: `a_peer_copies_no_more_roles_than_its_memory_holds_until_it_has_more` in the peer's wire tests.
Cost: the slot's move or third copy waits for memory, [unless another peer has room](../repair/a-third-copy-waited-for-memory.md). Running out of memory would cost the peer's other slots too.
