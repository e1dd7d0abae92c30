# A take-over missed running peers behind NAT, and old machines with new numbers

**Found by** a sweep, which was first taught to skip such fabrics, and by an independent test of take-overs on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Two of five peers ran behind NAT, with a seed other than the peer that had the order. It was refused, with advice to start them or to accept data loss. Where the rest were enough, such a peer was left out, exited, and needed an empty folder | The order learnt of them from their seed, but could only dial them | It has that seed tell them to report, which opens a link |
| With that mended, two simulated fabrics of eight still left one out | A stray drew one seed a second, and most were behind NAT too | It asks three a second, in turn |
| Old machines rebooted with new leases, which their DNS names followed. Both sides served for good, within reach, and said `healthy` | Only the numbers were greeted | The names are recorded too, and looked up for each greeting |

**Cost.** A stray sends two more questions a second. Each peer of a take-over looks up as many as three names a second, for good.

## A take-over was forgotten, and a rehearsal stopped a fabric of two

The same test found both.

| How it showed | Cause | Fix |
|---|---|---|
| Once each folder that took part had been replaced, old machines served unnoticed | Only those folders knew the addresses | Each has views list its part, and every member greets a share of the whole |
| A real fabric of two stopped when a rehearsal came within reach, though one of its peers had run throughout | There one reboot is a cold start, which was taken for forgotten machines | A process that would stop asks the members that are older than the cold start. If one had a majority after the take-over and before that start, the fabric goes on |

The first version asked for a proof that had *begun* after the take-over, and still stopped real peers whose reboot came at once. A proof that still held is enough.
That a process is older than the take-over is not enough. It may be the one old machine that nobody stopped, and would then keep the forgotten ones going.
Views also record a rehearsal now, in place of a message that went round the ring.

**Cost.** A take-over takes one more view, and its list stays in views, at about 8 bytes an address. A process that asks acknowledges nothing until it has its answer, and stops 2 s later than it did if none comes.

## A wrong clock let a rehearsal stop the real fabric

An independent test of that change found this on real processes. A peer joined a rehearsal on an empty folder, with a clock that was two hours ahead. When it reached the real fabric, all three real peers exited and marked their folders.

**Cause.** A folder that took no part subtracted the view's date, which is another machine's, from its own clock. By that age the real fabric's last cold start came after the take-over.

**The fix.** It asks its fellows for the age, records the date by its own clock, and greets nobody until then. The time since it first saw the list would not do: that is too low, and would spare forgotten machines that had rebooted earlier.
It takes the view's date only if no fellow has answered for 20 s, as when all that knew have been wiped within a second of their successors' starts.

**Cost.** Such a folder greets a second later, once, and writes one record.

**Test.** `a_rehearsal_stops_nobody_for_a_wrong_clock_of_a_peer_that_took_no_part`.

## What stays

**Old machines within reach acknowledge writes until the next greeting.** No fix leaves an ordinary recovery as fast as it is. Their folders were last written before the take-over, and name no address that it uses.
So until a greeting arrives they have exactly the inputs of a fabric whose power has come back, and whatever holds them back holds that back too.
Three real peers acknowledged their first write 0.1 s after they started, and were stopped at 0.8 s. Greeting more often does not close that gap. An address that was silent is tried again only when TCP repeats its SYN, after a second or more, and a distant greeter needs three round trips.
Every cold start would have to wait about 2 s, twenty times as long as a small fabric takes now, and a slower greeting would still come too late. It was not built.

**A real fabric with no process from before the rehearsal** stops at their first meeting if it has started cold since. It has the inputs of forgotten machines.

**Tests.** `a_take_over_leaves_out_no_peer_behind_nat`, and `replaced.rs`. Two of its expected failures now pass, and one is left.
