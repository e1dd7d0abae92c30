# An older release's stop vouched for chunks that it had not measured

**How it showed.** It was left over from [a bug that an independent tester found on live peers](../repair/a-stop-vouched-for-a-shorter-segment.md). A peer of 020da4d is stopped, its newest segment is cut short, and it starts on this release.
Beside a holder that had missed the writes it denied acknowledged chunks. If the third holder stayed away past the grace time, the slot moved and the one sound copy was dropped.

**Cause.** That stop's record has no lengths, and a cut at a batch's edge leaves no trace. Trusting the record loses chunks, and distrusting it stops roles beside one absent peer.

**Fix.** The record vouches for what it can. It is the role journal's last entry, so the journal is whole, and the copy is trusted for roles, fences and new writes.
For everything that rests on its having every chunk, it counts as doubted: a 404, giving a name up, the takedowns that it knows, and what it tells a holder that is catching up. So no move ends on its word.

- The doubt ends when the copy has caught up by the usual rule, in which a holder that was away before both others recorded their catching up is excused.
- It also ends when the copy has taken the names of all other holders, whatever their state. Otherwise an upgrade of all peers at once would need an order if one of them had been wiped.
- A stop of this release passes the doubt on, slot by slot, and so does the boot record.

**Tests.** Those about an older release and its doubt in `peer`'s `wire/stops.rs`. On live peers, from 020da4d: the cut segment, and the two upgrades beside an absent peer that the first attempt had broken.

**Cost.** If a peer goes away during the upgrade, before the others have caught up without it, the slots that it shares with an upgraded peer answer 503 in place of 404, and get no third copy, until it is back or declared lost. `status` names it.
No rule can avoid that, since those disks look just as they would after a cut. The list of slots follows the stop's last entry and the boot record, in bytes that older builds ignore.

**What the fix broke.** An independent tester on live peers found two regressions beside a peer that had died during the upgrade.

- The boot record first left such slots out, so a crash stopped their roles until an order. It now lists them apart: `a_crash_in_that_doubt_keeps_the_doubt_and_the_roles`.
- After the grace time, every peer to which such a slot was to move answered 503 to `/readyz`, for as long as the move waited. Readiness now looks only at the slots that a peer holds: `a_move_that_waits_for_that_doubt_makes_no_peer_unready`. Peers that still run the second release do turn unready so, until they are upgraded or the wait ends.
