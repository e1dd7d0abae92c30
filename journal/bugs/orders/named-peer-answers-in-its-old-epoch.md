# A named peer acknowledged a write in its old epoch

**How it showed.** Two holders were behind a cut, and one was declared lost. As the cut healed, both stored the puts that had waited, in the epoch that they knew. The named one then learned of the refill and dropped its copy, so the chunks had one copy for a moment.

**Cause.** The proof of majority contact came back before the views did, and released the puts.

**Fix.** After a lapse of contact, a peer that has heard of a newer view holds puts back until it has that view, or a majority has confirmed its own.

**Test.** `lost-peer-answers-and-drops-its-copy.toml`.

**Cost.** One fetch of views before the first put after a cut. An answer that is already on its way when the order is given can't be called back. That is the one loss which the order accepts.
The simulator counts such a copy only if the client has that peer's answer, from an epoch before the order, the order gave the peer up, it has since dropped the slot, and another holder's disk has the chunk.
