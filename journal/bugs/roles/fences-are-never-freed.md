# The fences of roles' chunks were never freed

**How it showed.** An independent tester on live peers had each of some hundred roles store 1,000 small chunks, drop their pin and be deleted. With 65,536 slots, each role left about 50 kB on each disk and 300 kB of memory, which no budget counts.
With names of 200 bytes, 120 such roles filled peers of 64 MiB, and nothing was left to delete.

**Cause.** A slot keeps the highest generation of each role that has written to it, so that it can refuse a deposed owner. Only dropping the slot removes that.

**What would not do.**

| Way | Why not |
|---|---|
| Forget a fence with its chunk, its pin or its role | The fence is about the owner before, which may be paused for any time and then write another chunk. The slot's holders also don't hold the role, and never hear of its deletion. |
| Forget fences after a time | The same pause. |
| Keep only a floor | Owners keep a generation for as long as they run. After any failover, every role that writes chunks would have to activate again. |
| Count them in the memory budget | The leak would then refuse roles' growth, with nothing that an operator could delete. |

**Rule.** A slot refuses a chunk below the greater of its role's fence and the slot's floor. A peer's fences may take a 64th of its memory or disk, and at most 64 MiB.
Past that, its slots take turns to raise their floor to their median fence, and forget the fences up to it. An owner that is refused takes a new generation, at least the one that refused it.

**Why it is safe.**

- For each holder and role, the greater of fence and floor never falls. That is all that the earlier argument asked of a fence.
- An acknowledgement waits for the whole journal, and so for a floor that another role's write has just raised.
- One journal record raises the floor and forgets the fences, so a crash keeps one or the other. A checkpoint writes the floor again.
- Floors travel wherever fences do: in digests, on every page of a report, and in handovers. Both merge by taking the greater, so an old or empty disk has them before it is trusted.
- A deposed owner gains nothing from being refused. It takes generations only from a view that names it the owner, and sends nothing before a quorum has committed a record of the new one.

A rightful owner can always pass, since a floor is a generation of a view that its holder had seen. A fence of a later view stays a fence.
Repair copies chunks without regard to floors, as it does to fences. Only acknowledgements are fenced.

**Cost.** One activation for each long-lived role that meets a floor, and only where fences have outgrown their share. A role that is lifted past the middle of a view's generations stays loaded until the next view.

**Tests.** The model check plays restarts, a rollback, a wipe and a move with no room for fences, and finds the planted `fences-go-without-floor` and `level-skips-floor`. Two thirds of the sweep's tunings have room for two fences or none.

**Still kept.** Views keep one generation for each role that has ever dropped a pin.
