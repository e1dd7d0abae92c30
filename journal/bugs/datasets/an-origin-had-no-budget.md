# Work at an origin had no owner and no budget

**Found by** independent tests of access and of mirrors.

**How it showed.** A page of 6 MB, 40 folders deep, ran one peer after another out of memory. Two links to their own folder were crawled for ever. A download went on after `mirror remove`, past the quota, and sixteen slow ones stopped all other mirrors.
A file that took longer than its line held never arrived. Redirected requests passed the limit of eight.

**Cause.** Listings kept whole paths, uncounted. A slice was one blocking call on one of 16 threads, which nothing could end.

**Fix.**

- Listings hold bare names, and all of a peer's are charged to a quarter of its memory. Each pass has its first MiB whatever the others hold. Bodies are not read while a sixteenth of the memory is on its way to holders.
- A slice is a task that its role polls each second. Dropping the job ends it, and so do ten seconds with no poll. The resource keeps its name, and new fields are left out when they are empty, so a step that the last release began replays.
- A slice that stores more than the quota gives the job up. Bodies of no stated length, and listings, have limits of size and time.
- A folder with the names of one above it is asked for twelve turns further down. Only a loop still answers alike. Comparing names alone would refuse Zarr's numbered folders, and validators can't tell files of one size and time apart. Folders with only folders are probed from their fifth level, so those trees cost no request more.
- A body resumes by `Range` and `If-Range`, and the answer's validators and range are checked, since not every server heeds them. Each redirect takes its own host's turn.
- A body that can resume gives its turn up after five seconds if another request waits for one. If that once fails at a host, none does so there again.

**Cost.** A running mirror takes a few turns of its role each second. A whole mirror has six bodies under way at once, not seven, which leaves one to another mirror of that host. A role that is stalled for ten seconds begins its files again.

**Still open.** Slow bodies that can't resume can fill one host's turns.

**Tests.** `test_hostile_origins.py`, and the test of `budget.rs`.
