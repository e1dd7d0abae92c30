# A replacement filled the new peer past its share

**How it showed.** An independent tester on live peers replaced one of four or five small peers, 78 to 85% full, by one of the same size. With no fault, the newcomer got up to 1.14 times its share and became full. The fabric was degraded, and `remove --wait` hung with no cause given.

**Cause.** The peers that stayed were at nine tenths of their capacity, so they took no slots back, and a drain's slot goes to any spare then. The only limit on a spare was its own word. A newcomer says nothing until it is half full, and after that its figure lags behind the moves.

**Fix.** `View::slot_limits` adds a limit that does not depend on that word. Beyond its share, a peer gets only the slots that fit by the median of what the holders of all copies report. Up to its share nothing changes, so a wrong median can't keep a peer from the slots of its target. A drain that finds no room says so.

**Tests.** `a_newcomer_gets_no_more_than_its_share_if_the_others_know_that_more_would_not_fit` and `a_replacement_ends_if_every_share_fits`, in `view`'s `sizes.rs`. Live, five peers of 64 MiB at 78% now finish the removal. Four of 256 MiB at 85% stay healthy, and the drain asks for another peer.

**Cost.** A removal whose shares are past nine tenths of the capacity waits, as the manual says. Near that level some used to end, because the newcomer took too much. Four peers of 256 MiB at 82% did in the tester's run, and now waited with 203 slots. No format or message changed.

**What the fix broke.** Another tester replaced a dead peer among three of unequal sizes, and 95 slots stayed on two copies. The share left out what a peer with over a third of the space can't hold. The limit now takes the target's own caps as its least: `a_dead_peers_replacement_gets_every_slot_beside_a_larger_peer`.

**Options that lost.** Applying the median to all moves would have stopped a fabric of three from giving a new third peer what the old one held. Letting a drain fill disks further breaks the promise of nine tenths, and reports may be a sixteenth out of date, so it would fill some. The bound that `slot_bytes_by_size` takes for a silent peer is an upper one, and would have kept slots from small peers in an empty fabric.

**Still open.** Past nine tenths, one new peer does not replace an old one, though the same sizes held everything. In a full fabric of three, a larger newcomer doesn't either. The peers that stay hand it slots before the order comes, and taking those back would fill them past nine tenths. Nothing in the view tells that from any other drain, so the promise forbids it. `known_issue_a_replacement_ends_past_nine_tenths_if_the_same_sizes_held_everything` shows it.

A third tester saw the five peers at 78% end their removal with full disks in 3 of 13 runs. The two that it watched were healthy 45 s later. That was not traced.

**The simulator's audit did not know this limit.** In drawn seed 1401, a full fabric, it called repair stalled because a slot with three copies did not move to a peer that had room by its own word. That peer was at its limit of 40 slots. The audit now excuses such a move only if the peer has a size, has told its space, holds 102% of its share, and the holders of most copies say that one slot more would not fit. It works that out apart from the planner. Raising the limit to the target's 110% would bring the first bug back. The scenario is `a-peer-at-its-share-takes-no-more-in-a-full-fabric.toml`.
