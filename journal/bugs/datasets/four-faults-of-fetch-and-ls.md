# Four faults of `dataset fetch` and `ls`

**Found by** an independent check of a record of requests.

| What happened | Cause | Fix |
|---|---|---|
| `fetch --delete` kept a folder that its user could not read, and exited with 0 | The scan left it out, so its parent passed for the version's | A stand-in that no version has takes its place, as for a file |
| A fetch went on for 35 s after a takedown, and exited with 0 | The ban was checked only at a file's start | Every client's read looks at its view for each piece. The fetch removes what it had written |
| `ls --json` printed half a list, and then an error | It printed as it read | JSON waits for its end, in a file if it is long |
| A fetch failed when it went on after Ctrl-Z | Its reads had timed out meanwhile, and so had the 2 s in which they may be tried again | Those are two timers in a row, and a pause uses up only one. Uploads and files share this |

**Also checked.** Python asks the gateway for each range, which checks the ban. `get` may finish a file whose name alone is banned meanwhile, since that mode leaves the parts to whoever has their hashes.

**Cost.** One look into the view for each piece.

**Tests.** The last three of `dataset_folders.rs`, and `a_chunk_is_tried_again_after_a_pause_of_the_program_but_not_after_a_long_wait`.
