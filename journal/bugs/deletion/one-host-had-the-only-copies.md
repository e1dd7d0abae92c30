# One host had the only copies of new chunks

**Found by** [the review of changed tests](../../reviews/review-of-changed-tests.md). [Keeping copies apart](copies-were-moved-together.md) had turned three checks into expected failures.

## Small sites beside one large host

No move may give one host every copy, so the small sites filled. The large host's two holders were a quorum, and went on acknowledging chunks. The view showed two hosts, and the loss of one lost those chunks.

**Cause.** The rule judged moves, and not writes.

**Fix.** A write needs a quorum and, if the slot has one, a second host (`View::is_stored_safely`). If that host's holder is full, the write is refused in one round trip, and the planner counts the slot as refusing writes. The same mistake let two holders on one machine acknowledge before a sound third had the chunk, so the write waits for that too. So does a publisher that only adds its pin.

One host still does if the other's holder is down, or its disk fails or stalls. That is the one loss that a slot must serve through, and a second is outside the promise. It also does while a drain moves the slot onto one host, and for a role's pins, which freeing needs. Sites are not judged: a small site's copy may go to a large one anyway, so a refusal would only hasten that.

The first version also refused at once beside one full and one dead holder, where a write used to wait for the repair. A simulated test caught that.

**The old check can't hold.** It stored 7,600 GB, with no disk over 100%. The hosts beside the large one have 1,500 GB together. If no slot is on the large host alone, they hold a copy of everything, which is then at most 1,500 GB. So past that, either one host has every copy or writes are refused.
`small_sites_beside_one_large_host_are_given_no_more_than_they_hold` offers the same 7,600 GB, and stores what the view does not refuse. It has the old limit of 100%, and also demands that nothing is refused below 1,450 GB and that no slot is on one host.

On live peers, a host of 64 MiB beside a large one took 61 MB with three copies. Later writes were refused, and went on after its drain.

**Cost.** Such a fabric is full once its small hosts are. Where a slot has only two hosts, writes go at the pace of the lone holder, and wait for its crash to be noticed. If its disk fills, they are refused until another peer takes its place: a quarter of all writes for 17 s, on two hosts of two peers each. Slots on three hosts are as before.

## Data that hovers

A cut went to what fits, so any growth cut again. The last release cut an eighth deeper, which brought 290 copies together where 45 would do. The margin now lies on the other side: a ration that is in place is cut again at 94%. Peers report a change only once it is a sixteenth, which from a fresh cut is 95%, so this was thought to cost no headroom. But a simulated peer of 16 MiB then filled and was evicted, so disks of under 2 GiB, which fill unevenly, get no such margin.

`data_that_hovers_where_the_small_sites_fill_moves_no_slot` is again that of `5c587b5d`. The demand that a cut keeps all that fits has its own test, whose second cut is at 730 GB, since 720 no longer cuts.

## A full disk that is alone in its site

P45 gave a full disk 15 s. Take four peers in three sites, and fill one that is alone in its site. It is up and readable, nobody drains it, and the other two holders, on two hosts, take every write. The only other peer is in a site that has a copy already, so every possible move lowers a slot's sites. That is just what the rule forbids, so no planner can meet both, and the rule decides.

P45 now names that case, and P60 has lost the note, which was never about it. `after_15_s_a_full_disk_keeps_only_the_slots_that_need_its_site_and_take_writes` holds all other cases to the 15 s, from both sides.

To refuse those writes would have met both to the letter. It was not done: it trades an outage for fewer sites. After 10 minutes the disk still gives way, as a dead one would, or new chunks would have two copies for good.

## The audit's excuse

A slot may stay on a peer whose probation will end, if a move would bring its copies together. The simulator allowed any such peer 640 s, and meanwhile looked for no other stall. It now allows that peer's own probation, by its flaps and the run's tuning, and fails if anything else is left.

**Tests.** Those above, `routing/hosts.rs`, and `a_full_disk_that_is_a_slots_only_second_host_gives_way_to_another_after_15_s`.
