# A mirror's run had no end, and forgot what it had learnt

**Found by** independent tests of datasets, and of mirrors against real servers.

**How it showed.** At an origin that never rests, a mirror with a quota of 10 MB filled the fabric. A run that stood still was never stale. A failover repeated a whole file.
After `takedown --chunk` a mirror made no more versions, and a file that was taken down was stored again by each run.

**Cause.** Each slice counted as progress, and so did any open job. Nothing that a run replaces is freed while its draft is open. The cutter's state was only in memory. A refused commit named no file, and no ban was remembered.

**Fix.**

- A job counts what it has stored, without files that came as it had them. It ends at twice the quota. It also ends at twice its tree, after eight passes or beyond 1 GiB. The quota itself would refuse a tree that fits but has a file twice, or has one change meanwhile.
- After eight passes a slice is no progress, so the waits grow, `mirror sync` returns, and the job ends within a day. A day from the first pass would end sound runs of very large origins.
- A mirror is stale unless its run has compared or stored something within a minute, and says where that stands.
- Each 2 s a download that can resume stores a chunk that lists its new pieces and names the list before. The role keeps the last one's hash. A new owner reads those pieces back, for the file's hash, and asks the origin for the rest under the same validator. Listing pieces in the role would have put 40 bytes for each into its turns.
- A commit that is refused for holes has their files taken out of the job's tree, and the next pass fetches them again. An on-miss mirror drops them from its next version, and fetches each at its next read.
- A file whose name or chunk is taken down is remembered by its validator: in its record, or among a whole mirror's last 1,024.

**Cost.** A run may hold twice the quota, and one slice more. A resumed file is read once from the fabric.

**Still open.** Only a commit's audit finds a hole, so a read of that file fails until one has. A banned file with no validator is read in each run. The sweeps' origin takes no ranges, so only live tests resume.

**Tests.** `test_mirror_roles.py`, and the failover in `test_hostile_origins.py`.
