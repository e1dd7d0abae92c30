# Deleted roles go on shelves

**Problem.** A deleted role keeps its seal, its last place, its message numbers and its idempotency keys. That took 400 bytes of memory or more, for good, and some 1.5 million for each GiB stopped all new roles.

| Option | |
|---|---|
| Forget the role, under a floor for its slot | [Unsafe](memory-that-was-never-freed.md): a repeated message or keyed call would run again |
| Keep each name, seal and place in memory, and only the state on disk | Argued: little code would change, but a role would still cost its name and 30 bytes |
| A durable store of deleted roles beside the journal | Argued: starts and checkpoints would be quicker. But it is a second truth, which boot records, backups and every rule about old disks would have to cover |
| **Page them out to scratch files** | Chosen. The journal and its format stay the only truth |

**Rule.** Deleted roles may take an eighth of the roles' budget, and at most 64 MiB. Past that they go on *shelves*: each has up to some 150 roles from one range of a slot's hashes.
Memory keeps two bytes of each role's hash and 160 for each shelf, so a new name seldom costs a read. Each start removes the files, and makes them again as it replays the journal.

**Why it is safe.** A holder that reads a shelf is only slow. It must never take a role that is away for one that never ran:

- Requests, replication frames, offers and health checks wait until the roles that they name are in memory. So does an activation, and so does replay. Making a replica asserts that no shelf may have it.
- A role leaves memory only if it is durable in the journal, is written to the shelf, has not changed since, and is not active, pulled or awaited.
- A slot's digest goes on counting it. Deleted roles have a digest of their own, and a report leaves them out only if the asker has the same one. Otherwise a page ends where the first shelf that is away begins.
  The asker takes no page as done until it has compared each role with its own. A handover lists its leftover in the same way.
- A checkpoint writes the roles in memory, and then goes through the shelves in order, for every role that has ever been away. It keeps the shelf that it is writing in memory. Old journal files go only after that.
- A list of roles leaves out those that are away. So it asks such peers again, by name, for each role that it is about to show.
- A shelf that fails its checksum or is gone ends the process, and the next start has everything from the journal. Eight failed reads in a row mark the disk as failing.
  At first one did. Under flaky reads the sweep then moved slots for ever, since each handover read more shelves.

**Cost.** A deleted role is twice on the disk. Starts and checkpoints still take time for each. Holders that differ in one deleted role read all of that slot's.
A running peer whose files are all deleted can't write its journal again from memory if it has shelves, and starts blank.

**Tests.** `wire/shelves.rs` of `peer` has no memory for deleted roles, and plays checkpoints, restarts, an old disk, wipes, a drain, a stale list and deleted shelves. It catches the planted `checkpoint-skips-shelves`.
Two thirds of the sweep's tunings have room for two deleted roles or none.
