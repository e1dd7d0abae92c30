# A takedown's record led to the file's parts

**Found by** a review of this journal.

**How it showed.** After a `name-only` takedown, views point to [a record](../../decisions/disks/takedown-spares-shared-parts.md) of the file's list. It was an ordinary chunk, so any reader of views could put the file together again.

**Fix.** A third note, the *guard*, goes into the view before the two that point to the record. A holder gives a guarded chunk only to an admin or a peer.
Peers read for others too, as gateways, caches and roles' owners. So every router refuses a guarded chunk, except to the one operation that a takedown uses.

**Not chosen.**

- Encrypting the record: no secret outlasts a rotation.
- Knowing a record by its first line: a user's chunk may begin so, and would be unreadable.
- Knowing it by the two notes: that needs a second index of all takedowns. So an earlier release's record is guarded only once its takedown is repeated.

**Cost.** One more takedown for each 16 GiB, and one more look into the view for each read of a chunk, at the router and at the holder.

**Tests.** `a_holder_gives_the_record_of_a_files_parts_only_to_an_admin`, and the read of the record in the gateway's test of both modes.
