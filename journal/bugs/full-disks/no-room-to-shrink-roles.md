# A peer with a lowered size kept its deleted roles

**Found by** two independent tests, of the operator's tools and of the promises.

**How it showed.** Peers with 120 MB of roles restarted with a size of 100 MB. Deleting three quarters freed nothing, and every chunk was refused.

**Cause.** A peer that is past its size could add twice its largest file. A checkpoint writes all live roles before it removes any file, so it never fitted.

**Fix.** That room now covers the whole role journal, which no checkpoint exceeds.

**Test.** `a_peer_whose_roles_pass_its_size_has_room_for_their_checkpoint`.

**Cost.** Such a peer passes its size by more while it shrinks.

**Not covered.** A folder that starts just within its new size gets no such room.
