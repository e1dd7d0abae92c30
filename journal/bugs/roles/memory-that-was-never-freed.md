# A role at the memory budget could not get out

| Seen | Cause | Fix |
|---|---|---|
| Expired items stayed. | The owner discarded a timer's turn that would grow, so that timer stayed first. | The engine puts that timer off alone, for up to 8 s. |
| A call that removed a small entry got 503. | Its remembered reply counted as growth. | A method that shrinks the state may add 1 KiB. |
| 313 keyed replies held 44 MiB after a deletion. | Keys were forgotten only past 100,000, and only when another came. | Where memory is short, replies over 256 bytes go after a deletion, and after 24 hours in a role of over 1 MiB. A deleted role's old keys shrink to hashes, so nothing runs twice. |
| A reply never reached the async call whose chunks filled the budget. | It came as a message, which could add nothing. | A reply may add 4 KiB. |
| A role's last calls were remembered for good. | Only later calls forgot them. | Over 1 MiB of them go on a timer. |
| An owner kept a large turn's undo records. | It trimmed its log only at its next turn. | It trims at each commit. |
| 2,000 deleted roles filled a 16 MiB peer for good. | Each kept a tree and its last records, 2.8 KiB. | Each is packed into about 400 bytes, and they may take half the budget beside it. |

We first dropped replies whether memory was short or not, and forgot a deleted role's keys after 24 hours. That let a retry run again across a deletion. The price of keeping them is a timer,
and so an owner, for each role that has such replies to give up.

A reply can't always last as long as its key. 313 replies filled the budget, and keys that are not outnumbered never expire, so no wait would end. Refusing large replies
earlier only moves the stall to the calls that have keys. Storing them as chunks would keep them for good, readable by anyone with the hash, and beyond a deletion's reach.

Enough deleted roles still fill the budget: about 1.5 million for each GiB of a peer's memory. Leaving them out of it altogether would end in a crash instead of a refusal.
Freeing them needs [a floor on generations](../../decisions/roles/idle-and-deleted-roles.md#deletion), and more. A second look found no way that is both small and safe:

| Way | Why not |
|---|---|
| Drop the replica once all holders have the deletion | A holder that was away, or an old disk, still has the role. Levelling takes the longer log, so absence would have to outrank it, slot by slot. |
| Begin a forgotten role above a floor for its slot | That covers generations. But other roles and outside resources remember its last numbers, and would take its new messages for repeats. Its senders' unanswered messages would run twice. |
| Forget after a time | A sender can be down for any time, and the role's idempotency keys are promised to outlast a deletion. |
| Keep what is left on disk only | It is safe, and what we would build. But seals, witnesses, levelling and checkpoints all expect every replica in memory, and the journal has no index. |

Tests: `half_done.rs` and `expiry.rs` in the engine's tests, and `memory.rs` in the peer's wire tests. Cost: a retry whose large reply has gone gets 413, which says that the call has run.
