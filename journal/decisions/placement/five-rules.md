# Five rules in place of the special cases

Six kinds of lost data had two sources. Chunks were given up by inference, and `declare-lost` was a lasting state.
Each had been patched case by case, and each patch left a twin. [Why the slot protocol is safe](../../../docs/safety.md) has the argument for what replaced them.

| Rule | What it assumes | What broke that, and was mended |
|---|---|---|
| 1. One test for giving a name up | A holder that has the bytes never says that it has none | [A start that skipped a file](../../bugs/repair/unreadable-file-denied.md) |
| 2. An order covers one absence | Nothing else is lost until the named peer is replaced, and it knows that it was named | [A later loss](../../bugs/orders/named-peer-and-a-later-loss.md), and [a healing cut](../../bugs/orders/named-peer-answers-in-its-old-epoch.md) |
| 3. The view decides who may vote | Every proposer counts the same voters | See [Membership](../../../docs/membership.md) |
| 4. Two holders at least | Only a refill makes a slot of one | [A fabric that grows from one peer](../../bugs/repair/one-holder-acknowledges-alone.md) |
| 5. No disk vouches for what it can't know | Only a first start can be surprised by a refill | [Stop and boot records](../../bugs/views/joiners-are-an-empty-quorum.md) |

## Options that lost

| Option | Why not |
|---|---|
| Give a name up only when sure holders deny it | Sureness needs a filled slot, which needs the name given up. No order would help (`unfinished-write-that-nobody-is-sure-of`). |
| Give nothing up in an incomplete slot | A refill beside a dead disk never ends (`refill-needs-a-dead-disk`). |
| End a move with names still wanted, and let the unheard peer keep its files | A new protocol with former holders, which holds space on full disks. By argument. |
| Hand data over before deleting a slot | The same, and it protects no role and leaves the wrong 404. By argument. |
| List the files behind each record | A new format, which must follow every salvage and compaction. |

## One check demanded too much

The simulator required an incomplete slot to do without a dead disk whenever the view trusted its missing holders.
`refill-believes-a-rotten-holder` loses data in that very state, so the check now lets the operator act.
