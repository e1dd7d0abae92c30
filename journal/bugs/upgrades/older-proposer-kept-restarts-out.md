# An older proposer kept restarts out

**How it showed.** An independent tester on live peers repeated [the restore at absent peers' addresses](../views/absent-peers-kept-their-addresses.md) during an upgrade. The two peers waited until the absent ones returned.

**Cause.** The fix was in the proposer, which still ran the second release. It took their requests and did nothing, so they never proposed themselves.

**Fix.** Under rules before 3, a restart that has [found itself at its address](../views/wrong-address-locked-a-paused-peer-out.md), and is still kept out by a member that is up there 11 s later, proposes as a helper does. Older builds vote for that view like any other.

**Test.** `a_peer_at_an_absent_peers_address_admits_itself_if_an_older_proposer_does_not`. With real programs of both builds, seven peers had a majority again after about 12 s.

**Cost.** None once the rules have risen.

**Limit.** A restarted peer that runs the second release itself waits as it did, unless the proposer is newer or the others become enough to convict the absent member: `known_issue_peers_of_the_second_release_wait_at_absent_peers_addresses`. Its request reaches only the proposer, so no newer peer can help. Starting it on the newer build ends that.
An independent tester on live peers saw it stay for a newer peer behind NAT, which can't find itself at its address. The wait also stays among more than 128 members, where a start is slow by nature and more proposers would make it slower.
