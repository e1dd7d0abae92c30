# A take-over missed running peers behind NAT, and old machines with new numbers

**Found by** a sweep, which was first taught to skip such fabrics, and by an independent test of take-overs on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Two of five peers ran behind NAT, with a seed other than the peer that had the order. It was refused, with advice to start them or to accept data loss. Where the rest were enough, such a peer was left out, exited, and needed an empty folder | The order learnt of them from their seed, but could only dial them | It has that seed tell them to report, which opens a link |
| With that mended, two simulated fabrics of eight still left one out | A stray drew one seed a second, and most were behind NAT too | It asks three a second, in turn |
| Old machines rebooted with new leases, which their DNS names followed. Both sides served for good, within reach, and said `healthy` | Only the numbers were greeted | The names are recorded too, and looked up for each greeting |

**Cost.** A stray sends two more questions a second. Each peer of a take-over looks up as many as three names a second, for good.

## What stays

- Old machines within reach acknowledge writes until the next greeting. Three reboots acknowledged 113 chunks that the fabric lacks, each within 0.8 s. Only a wait at every cold start would narrow that.
- Only the folders that took part greet. Once each has been replaced, old machines serve unnoticed. Views would have to list what was left.
- In a fabric of two, or of three with one dead, one reboot is a cold start. If that falls between a rehearsal and its coming within reach, the real fabric stops, though one of its peers has run throughout.

**Tests.** `a_take_over_leaves_out_no_peer_behind_nat`, `so_do_those_whose_names_have_followed_them_to_other_addresses`, and three expected failures in `replaced.rs`.
