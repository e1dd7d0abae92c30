# Unnamed losses refused every publication

**Found by** an independent test of the recovery's last mends.

**How it showed.** Two of three holders started without their segments. `dataset publish` of any folder then failed with "no holder has a good copy", until `accept-loss --all`. So a lost dataset could not be stored again. The last release is right.

**Cause.** A client with no recent view asks the holders whether a file is taken down, by reading a name that is never stored. A slot with unnamed losses can't say that any name is absent, and that refusal was passed on.

**Fix.** The refusal comes from a quorum that lacks the name, and a takedown would have been answered first. So it now means "not taken down". Reads ask in the same place.

**Cost.** Unlike absence, that refusal waits for no holder to confirm its epoch. So holders that were just cut off can miss a takedown until their majority lapses, which is within promise 8's limits.

**Test.** `a_dataset_is_published_again_beside_losses_that_nobody_can_name`, which fails without the fix. An independent test saw a taken-down file still refused beside such losses, but the project has no test of that.
