# A drain gave up a site too soon

Two seeds moved a slot from three sites into two: 771001073 of the harsh sweep, and `sim --drawn 9613701`.

## The trace

In the first, peer 6's disk filled at 2.02 s. Its next report was *sound*, with a capacity of 112,847 bytes beside slots of 110,610, so it had no room for another slot.
Peer 5, its only fellow in the site, was drained at 2.41 s. At 2.45 s the slot began to move to a site that had a copy. The disk had room again 5 s later. The second seed is the same story with a peer that leaves.

Both drew a `disk_grace` of 200 ms, and both pass with the default of 15 s. An [earlier trace](../../reviews/three-fresh-seeds-were-traced.md) took that to mean that only the simulator could meet it.
But the default only moves the edge: a disk that is full for 16 s, and takes no chunk meanwhile, costs the slot a site in the same way.

## The rule

`disk_grace` says how long a slot may go without a copy that can be written. A drain is in no such hurry, since its holder can still be read and written.
The planner already has a time for giving up a site while nothing is lacking: a full holder keeps its slot for `apart_grace`, 10 minutes. A drain now waits as long for a better peer that has no room.

| Option | Why not |
|---|---|
| Stop drawing 200 ms | It hides the edge, and leaves it |
| Wait until the peer has a ration or is out, as the checker does | A peer at its share, on a disk nine tenths full, gets neither, so the drain would never end |

The price is that a drain beside such a peer takes 10 minutes longer, once. `a-drain-waits-for-a-disk-that-is-full-for-seconds` has the case, and fails on 8eb16274.
