# Sites and hosts come before shares

## The problem

The target capped each peer at 1.1 times its share, and then let a site have two or three copies of a slot.
One machine with three disks of 8 TB joined three sites of 500 GB, which held 50 small files. It took all three copies of most slots, under `healthy`, and 45 files went with it.
A host that claimed three sites and a weight of 100 did the same. Balance had been put before safety, though balance matters only once a disk is nearly full.

## The rule

The target tries six spreads in turn: three hosts in three, two or one sites, and then the same with hosts shared. Under each, peers first walk up to their shares as before, and then up to their room.
Hosts come first, since the operator names them and a peer only claims its site. A host is the name in a peer's credentials, less its number. So no format changed, and old credentials count at once.
A fabric in which the first walk placed everything keeps its placement: the fixture of 1,000 peers in 20 sites has the same hash.

A greedy walk can leave slots short although there is room, in three ways. Each has a pass that runs only if slots are open, and changes about as many as are.

| The walk's mistake | The pass |
|---|---|
| It fills slots from three small sites, while a large one has room and is in every open slot | The large site takes over some of those copies |
| It gives some slots three sites, and others one | Third copies are given up for second ones. With room for 1.1 copies off a large host, that host then has no slot to itself |
| A host that claims several sites takes a slot in another host's only site | It goes to its site with the fewest hosts |

## Room

| Option | Verdict |
|---|---|
| None: small sites take every slot | Not built. A 64 MiB third site would fill, be evicted and fill again |
| One agreed size of a slot, against each peer's size | Not built. One peer with one large role would give a figure that takes the sites from all slots, and peers with no size would have no limit |
| Each peer's last word on its space, used directly | Not built. That word is too high while a peer sheds slots, and every new word would change the target |
| **A ration for each peer, which the planner puts in the view** | Only peers that hold more than their share ever get one. A wrong figure harms one peer |

A ration is cut at nine tenths full, to seven eighths of what fits, and rises once an eighth more fits. It never takes a peer below 1.1 times its share, so an even fabric that fills up moves no slot.
The price is that small sites still fill first: six peers of 32 MiB in sites of 4, 1 and 1 stored 81% of their sizes in the simulator, against 87% in six sites. Three sites for every slot would have stopped at half of that 87%.

Peers spoke of their space only when half full, so a tiny joiner had to fill to learn that it was tiny. Now the holders of slot 0 also speak if the sites are uneven and some peer is small.
Asking the proposer was the first idea, but a small third site is just where the proposer goes.

**A wrong guess:** that a peer's own word is enough. One of 8 MiB took a fifth less than it said while empty. It filled, was evicted, and came back for the same ration every 32 s.
So a disk that fills has its ration cut at once, below what it holds, and waits eight times as long for a rise.
That count was first kept by the planner, and lost each time: the full peer was the proposer. It is now in the view.

## On the way

A step used to drop the most urgent holder and add any peer of the target. Now it picks the pair that keeps copies furthest apart, and a rebalancing or a drain waits if only a peer that is down would do.
A lacking copy does not wait. The search for a spare looked at 16 peers, which missed a small third site, and now goes through the sites if those are no good.
A missing holder is still taken back wherever it is, since it may have the only copy.

## Cost

With 4,000 peers in 60 sites, one of which has half of all space, a join moves 80 of 196,608 copies, or 170 to 250 where every peer has a ration
(`cargo test -p selvedge-view --test views one_join -- --nocapture`).

The time for one target, for 4,000 peers in the test build on a busy machine, four runs each, alternated:

| Roster | Before | Now | Same placement |
|---|---|---|---|
| 60 even sites, no sizes | 18 to 25 ms | 23 to 28 ms | Yes |
| The same with sizes | 105 to 113 ms | 116 to 129 ms | Yes |
| One of them has half of all space | 195 to 290 ms | 248 to 271 ms | No |
| The same with rations | 190 to 272 ms | 270 to 343 ms | No |
| Two sites | 245 to 281 ms | 339 to 416 ms | Yes |

Sizes cost most, before and now, since every size is a weight of its own in the walk's heap.
