# Audits brought given-up names back

The harsh sweep found this as seed 750774048 of `5c587b5d`: a move away from a dead disk had not ended after 30 minutes.

The dead disk had the only bytes of some unfinished writes. A holder that stayed gave their names up rightly, one for each round trip. But the dead peer kept asking, each difference began an audit, and each audit learned all the names again. The holder was never without a wanted name, so it was never ready for the move.

Now a member that has caught up puts its audits of a slot off while the slot moves, a member's disk is failing or stalled, and its own searches are getting on. A search that waits for a peer, or for room, puts nothing off. The cost is that a third copy which it misses meanwhile is found only after those searches.

To remember the names that were given up would hide a later write of the same chunk. To learn nothing from a failing disk fails too, since the other holders pass the names round.

The scenario `a-dead-disk-keeps-naming-unfinished-writes` fails on all eight seeds without this.
