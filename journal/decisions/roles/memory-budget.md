# A memory budget

All three holders of a role keep it in memory, and they ran out together, with no refusal first.

The process's resident size would be exact, but the core can't read it, the simulator has none, and an allocator may keep what a deletion frees.
So the budget counts states, recent records and 1.5 KiB for each role. Against resident memory that was about 0.8 for values of 500 kB, 0.9 for 500,000 tiny
roles and 0.5 for 12 million tiny rows. Hence roles get two fifths of the memory.

Only the owner can refuse a turn, and a replica that refused records would just fall behind. So each replica's answer says whether it has room,
and the smallest holder sets the limit. One threshold would let a single role stop all others, so large and new roles stop at seven eighths.

Under a limit of 1,400 MiB, appends of 500 kB to 64 lists were refused after 709, at 609 MiB resident. No peer ended.

Slots are not placed by memory, so a peer [stops copying roles](../../bugs/roles/moved-roles-outgrew-the-memory.md) at twice its budget.

## The rules in detail

- A peer's copies of roles may take two fifths of [its memory](../../../docs/deploy.md#a-peers-options). At seven eighths of that on any of its holders, a role that is new or has over a thousandth of the budget can't grow, and at the whole budget no role can. Such calls get 503, which names the holder, and such messages and timers wait. Reads, shrinking and deletion go on. Copies that a peer takes over with a slot are refused only at twice the budget, so leave room for a failed peer's share.
