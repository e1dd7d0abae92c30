# Small peers made a roomy fabric full

**Found by** an independent test of the operator's tools. Three peers had a `--size` and two had none. Once the three were full, every chunk was refused and no slot moved. The last release went on.

**Cause.** [Keeping copies apart](copies-were-moved-together.md) took a peer whose share does not fit its size for one that is slow to free after a drop. It waited 10 minutes, and for ever while the disk was full. That guess holds only if sizes set all shares. A weight counts in the others' sizes, whatever the disk.

**Fix.** Once a peer without a size has had room for 15 s, such a ration is cut as any other is.

**Test.** `peers_that_reach_their_sizes_hand_slots_to_those_that_have_none`.

**Cost.** After a drop in a full fabric that mixes both, a peer has 15 s to free its share.

**What it missed.** An independent test of disks added 10 MB of roles. Their reserve made the small peers look as if another program had filled them. Such a disk was left to go out, but no peer goes out of a fabric that counts as full. There, any full peer's ration is now cut after 15 s: `full_peers_hand_slots_over_though_their_roles_keep_much_of_their_sizes_back`.
