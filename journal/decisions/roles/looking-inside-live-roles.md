# Looking inside live roles

Nothing showed a live role's state, and no live failure could be run again. In a trial as a new user, a bug that `sim` and `sweep` passed showed in 13 s of `run`, and there was no way to look at it.
This page has `role show` and the recent turns. [Failed turns](keeping-failed-turns.md) are kept apart, and that page has what both cost.

## Showing

`$show` is a query. Only the owner knows each effect's last error, so a replica's answer lacks that. As a call it would have needed a record, and so failed on a full disk, which is when one wants to look.
It seeks from one map to the next and counts no entries, so a role of 1 GiB costs no more than a small one. A `Map` is a constant that no registry knows, so keys are shown by the likeliest reading of their bytes.

## Where a role's turns are kept

The engine is a function from a state and an input to writes, so a turn needs only its input, clocks and seed. The state before it comes from undoing later turns, with the replaced values that a log's tail has anyway.

| Option | For | Against |
|---|---|---|
| Inputs in the log's records | Survives a kill and a restart | A new disk format, and most arguments on the wire and on disk twice |
| Inputs sent to the replicas' memory | Survives a kill | Each argument and about 60 bytes more to two sites, for every turn, read or not |
| The memory of the peer that ran the turn | No byte on the wire or disk, and no simulated schedule shifts | A killed owner's inputs are lost |

Only the last was built. A bug that needs a failover mostly shows at the new owner: in `on_start`, in an effect that is sent again, or in a static that is gone. The new owner also keeps the changes of its predecessor's last 16 records.

A plain ring at the present owner would have lost those very turns in two ways.

- A busy role pushes them out within seconds.
- **The role goes back to its first owner once that has restarted.** The turns of the failover are then at a peer that no longer owns it.

So a capture asks all three holders. A peer closes a stretch, with a copy of the state, when a takeover is about to leave it or another owner's records arrive. Copying at activation was simpler, but would have put that work in every failover.
A closed stretch makes way only after a minute, which bounds the copying at 16 MiB a minute.

The holders keep no session for a capture. Freezing a state of 1 GiB would have copied its tree at the next write. Each page brings the turns since the last one instead, and undoing them all mends whatever changed meanwhile.

Any takedown erases all of a peer's kept turns. Looking for the chunk would mean hashing up to 32 MiB for each takedown, and would miss bytes in an argument. A holder that catches up by a snapshot erases that role's turns, since it may have skipped a deletion.

## Left out

`0d25851f` also had `role cancel`, and recordings of whole peers. Those took 34 MB for three peers in 10 s, and were not ported.
