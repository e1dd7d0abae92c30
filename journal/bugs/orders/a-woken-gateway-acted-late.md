# A gateway that woke acted late

An independent check of the promises found it, with one machine of five suspended or frozen.

**How it showed.** A client gave up a stamped publication, saw that it had not acted, and published a newer tree elsewhere. The machine woke 25 s later, and published the old tree over it, which retired the newer one. A late `?public=true` opened a private dataset, and a late takedown erased a file.

**The cause.** The gateway compared a stamp with the peer's clock once, and then kept only an `Instant`, which counts neither a sleep nor a freeze. The core changes its clock's id after both, and judges an order again. But a dataset's change is a plain call, and a takedown's order can come seconds after the request.

**The mend.** A stamped request keeps that id. After a dataset's basis has come, and before a takedown's order, the gateway has the view confirmed, and refuses if the id has changed. From the basis on, the catalog's clock counts.

An independent test of that mend found that a stamped call, or a declaration of roles, still acted late if its body came after the machine had woken. A declaration is now confirmed too. A call only has the id compared, which costs no round trip, since the core allows for what it hears of later.

**Not chosen.** Counting the sleep by the wall clock mends only a suspend. Confirming beside the basis would cost no time, but misses a freeze before the basis is asked for again.

**The cost.** Each stamped change of a dataset waited for one confirmation of the view, which [slowed commits twentyfold](../datasets/commits-waited-for-confirmations.md). Now few do.

**The test.** `checks/users/test_frozen.py`. Its first form had the request wait in the socket of a stopped peer, and passed without the mend, since the view arrived first. Now the body follows the peer's return.
