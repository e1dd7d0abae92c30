# Looking inside live roles

A trial as a new user found that one URL which its origin refused held up all of a mirror's later fetches, and that only deleting the role ended it. Nothing showed a live role's state, and no live failure could be run again.

## Showing and cancelling

`$show` is a query that only the owner answers, since only it knows each effect's last error. As a call it would have needed a record, and so failed on a full disk, which is when one wants to look.
It seeks from one map to the next and counts no entries, so a role of 1 GiB costs no more than a small one. A `Map` is a constant that no registry knows, so keys are shown by the likeliest reading of their bytes.

`$cancel` is one turn. It ends the call as a deletion does, and takes the call's outside effects and chunk operations out of the outbox.

- **Giving the awaited operation an error** would let the method undo its steps. But the effect may have been applied, and the method would take the error to mean that it was not. So no more of its code runs.
- **Messages stay.** A receiver counts them, and would report a gap as a loss.
- **The effects behind a withdrawn one wait until the turn has committed.** Otherwise effect 2 could be applied, the cancellation be lost in a failover, and the next owner send effect 1. The resource would call that a repeat, and the call would go on as if it had been applied.
  After the commit no owner sends effect 1 again, and a late copy is either applied before effect 2 or not at all.

A pin that the call was making is still made. Pins are found by name, so the next such call gets the same one.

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

### What it costs

The bench `keeping` of `selvedge-capture`, three runs of the development profile on a busy machine:

| Roles that take turns on one peer | Argument | Added to a turn |
|---|---|---|
| 3, as in the main job | 100 bytes | 245, 271, 204 ns |
| 1,000 | 100 bytes | 383, 390, 331 ns |
| 100,000 | 100 bytes | 1,412, 1,170, 901 ns |
| 3 | 10 kB | 1.2, 1.0, 1.0 µs |
| 3 | 500 kB | 46, 41, 43 µs |

Three live peers took 20,000 appends a second and nothing else, for 108 µs of CPU each. So the first row is 0.25% of a write, and `perf` gave the new functions 0.23% of that run, without their copying. Writes to roles are 7% of the main job's requests. No build without it was timed beside it.

## Recording a peer

The driver's `Peer` is wrapped, and the wrapper has no `DerefMut`, so a new way to change the core does not compile until it is recorded. When it is off, that is one branch for each call.

The core also asks two things in the middle of a call: its keyring, and whether a sandboxed read was given up. Recording the keys would have been smaller, but a recording is for passing around. So only the answers are kept.
For a cipher that is the datagram's mask, and not the sealed bytes, or a replay that sealed other bytes would still match. A failed `open` keeps nothing, or a forged packet could leave the mask of a future one.

A call is written before it runs, so the input that crashes a peer is on file. `run` kills its peers at the end, so a missing end can't mean a cut file. The head has a count of whole bytes instead.

`laptop.toml` recorded 36 processes in 1.4 GB, and every promise held. All replayed with the same outputs in 5.7 s, also with marks on, which is how a trace gets the frames in datagrams and each turn's changes.

## Slow calls

A call that timed out was blamed on silent peers, or on a lack of holders that an earlier view had had. The router already hears from a living owner meanwhile, so it now says that the call is slow. Nothing changed on the wire.
