# A backup has an id

**The problem.** [Snapshots of two moments](../../bugs/backups/folders-of-two-moments.md) passed for one backup if no peer had restarted between them. No comparison of such folders can tell, since the write that divides them may touch no other host. The manual's `kill -STOP` left nothing in the folders.

**The design.** `selvedge backup` halts every peer that is up. Once all have answered, each folder records the id and its files' lengths. A halt is unbroken from the first answer to the record, so one moment lies in all of them, and the folders are as a crash at that moment would leave them. `restore` refuses a folder that has no record or differs from it, and the id is part of the pending history, so peers of two backups never read each other.
That replaced the comparison of the processes which two folders' views list, and the 12 bytes for each member that it kept in views.

**Choices.**

- *Lengths, not hashes.* The core only appends to files and removes them, so names and lengths show any write. Hashing would make the outage grow with the data. Times of change don't survive `cp -r`.
- *A pause, not a stop.* A service manager would start a stopped peer again at once, and its start writes. A halted peer drops its fellows' frames and keeps its disk's results for later, which to the fabric is a pause that it already survives. After 300 s of it, the test saw nobody marked down.
- *Not a gate on the disk alone.* Reads could then go on, but every peer would count its disk as stalled after 3 s, and give up its roles as the halt ends.
- *`syncfs` before the record.* A snapshot of the disk has only what is synced, and would otherwise differ from the lengths.
- *A recorded halt never ends by itself.* Any limit would be too short for some archive, and the operator would learn of it only at the restore. For the same reason `--resume` fails if a peer has restarted meanwhile. Before the record, a halt ends after 20 s.
- *Peers that are down are left out.* To refuse would deny a backup just when it is wanted. Their folders have no record, so they refill, and the command refuses only if they may have the last copy of a write.

**Other archives.** At their own addresses they would start as after a loss of power, with no skip, and a fabric with a majority refuses `take-over`. So `restore --for-take-over` gives them a pending history with no id, in which nobody votes until that order. An earlier release's mark counts as the same.

**A known issue that went with it.** Giving `restore` again after some hosts had started shut out one that had not. A start erases the record, so the second command is now refused.

**Tests.** `backups.rs`, in the core and on real processes: copies before, across and after the halt, a crash between the phases, a peer that is down, and two backups with no restart between them.
