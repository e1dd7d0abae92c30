# The fences of roles' chunks are never freed

**How it showed.** An independent tester on live peers had each of some hundred roles store 1,000 small chunks, drop their pin and be deleted. With 65,536 slots, each role left about 50 kB on each disk and 300 kB of memory, which no budget counts.
With names of 200 bytes, 120 such roles filled peers of 64 MiB, and nothing was left to delete.

**Cause.** A slot keeps the highest generation of each role that has written to it, so that it can refuse a deposed owner. Only dropping the slot removes that.

**Open.** No small change is safe.

| Way | Why not |
|---|---|
| Forget a fence with its chunk, its pin or its role | The fence is about the owner before, which may be paused for any time and then write another chunk. The slot's holders also don't hold the role, and never hear of its deletion. |
| Forget fences after a time | The same pause. |
| Keep one floor for the slot in their place | Owners keep a generation for as long as they run, so a floor would refuse rightful ones. They would need a way to be told to take a new generation, and older builds have none. |
| Count them in the memory budget | The leak would then refuse roles' growth, with nothing that an operator could delete. |

The floor is what we would build, under new view rules. `known_issue_the_fences_of_dropped_chunks_fill_a_disk` in `peer`'s `wire/space.rs` shows the leak.
