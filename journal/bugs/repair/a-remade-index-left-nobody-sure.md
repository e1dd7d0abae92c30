# A remade index left nobody sure

The harsh sweep found this as seed 750775832 of `5c587b5d`: a move waited for a holder that had gone for good.

Two holders' disks were dead for some seconds, so only the third stored some writes, and none was acknowledged. Two holders that are sure that they never had a body may give its name up. But their indexes had failed to read for long enough to be made again, and every such mending ended a peer's sureness in all slots, in case a body had become wanted with no notice. Sureness comes back only once nothing is wanted.

I first suspected the epoch's change, since the answers turned just after it.

A mending reads every list, so it knows whether any body is not where its list says, or lies in a last batch that it could not prove. Only then, or when it has lost names, does the peer stop being sure. That costs nothing.

The scenario `a-remade-index-leaves-nobody-sure` fails on all eight seeds without this.
