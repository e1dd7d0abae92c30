# A dead disk kept its roles in a full fabric

**How it showed.** A holder's disk died in a full fabric, and its roles stopped for good, though the other two holders had their reserves.

**Cause.** Owners were ranked by whether they can write, which neither a full disk nor a dead one can. So the tie went to whoever had the role.

**Fix.** Under rules 3, a disk that fails or stalls comes after a full one. The placement digest now covers those rules, since peers look at their roles again only when it changes.

**Test.** `a_failing_disk_leaves_its_roles_to_full_ones` in `tests/views/disks.rs`.

**Cost.** `placement_digest` changes when the rules rise to 3.
