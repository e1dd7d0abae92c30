# One role that did not fit a peer's memory stopped all repairs to that peer

**How it showed.** A fourth peer joined with too little memory for one role of 70 MB, and another peer died. Fifty slots stayed at two copies, though 49 had no role and the newcomer had disk space.
An independent tester on live peers found it. It came with [passing over peers without memory](../repair/a-third-copy-waited-for-memory.md), and was never released.

**Cause.** Each retry of the one copy renewed the peer's word that it has no memory. The planner took that word as a bar to every move, even where no other peer could serve.

**Fix.** The word is now a preference. A repair or a drain that no other peer can take goes to the one without memory. Its word carries the number of slots that its disk takes, so such moves don't overfill it.

**Test.** `slots_that_no_other_peer_can_take_go_to_one_without_memory_as_far_as_its_disk_allows`, in the view's tests.

**Cost.** The figure that stands for no memory has changed, under rules 3.

**More of the kind.** A review of the fix found that a move that waits for memory still counted among the peer's moves. Enough such repairs, four at the least, held up the others to that peer.
A slow move to a peer without memory now counts for nobody, like one that waits for a lost holder. The test is `repairs_that_wait_for_a_peers_memory_do_not_hold_up_the_rest`, in which 91 of 400 slots never had their turn.
The planner can't tell which slots have the large roles, so all the repairs that only this peer can take may come to run at once, a window's worth at a time. Its disk's size still limits them, and nothing is rebalanced to it meanwhile.
