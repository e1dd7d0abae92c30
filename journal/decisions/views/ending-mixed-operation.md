# Releases no longer work together

**The problem.** Three releases could serve side by side. A search found 38 branches on older view rules, and older peers were the cause of a wrong answer (an unadmitted old build reported for another member) and of a stall (an older proposer kept restarts out).
The coming datagram path would have needed every message twice. Stored data must still open.

**The decision.** Operators stop all peers and start the new program on the same folders. Three rules replace the branches, and the commit that brought them took out about 400 lines more than it added.

| Rule | What it gains |
|---|---|
| A link needs equal view rules in both hellos, and the refusal says what to do | No frame of another release is ever read. The hello and the refusal keep their encoding, so that the old end logs the cause too |
| A proposer begins any change to an older view with the rise, which marks the older processes down | No admitted process meets older rules, so nothing outside replay asks for them. An absent peer is neither waited for nor left to the failure detector |
| A start writes its release into the folder's label before anything else | Every earlier program refuses the folder unchanged, whatever else the new one has stored |

**Options that lost, by argument.**

- *Rolling through `ef8cb30d` first, or raising the rules once every peer has been admitted.* Either keeps a time in which new code runs under old rules, and so keeps the branches.
- *A new link version.* The old end would only say that two numbers differ.
- *Leaving the refusal to the snapshot's rules,* as before. A peer writes votes and role records before any view has the new rules, so every new record would have to be safe for older readers. That guard stays only for a journal whose label is lost.
- *A label of a new format.* Earlier programs take a label that they can't read for rotten, and overwrite it. The only check that all three make before any write is the peer's name, so the release is a suffix of that.

**Cost.** One start of the new program is final for that folder, even by mistake. The peer can still be given an empty folder, and refilled by the old release.

**Measured.** Three live peers of `ef8cb30d` were stopped or killed, and two were started with the new program. The first write came 0.2 s later. With the boot records gone too, views waited for the third or for `declare-lost`, as after any power cut. Folders of `020da4d` behave the same, except that its orderly stop leaves no boot record: two of three then wait for the third, as they did under `ef8cb30d`.

**Tests that went.** The simulator founded some fabrics under rules 2 and upgraded them amid faults, which needed new code to act as old. Those seeds keep their faults under rules 4.
Takedowns that rules 2 forgot are still recalled: the frozen sample tests that, and the two bugs that those seeds caught are now planted in the model.

**Reproductions that mix releases.**

| Script | Now |
|---|---|
| `mixed_builds_never_healthy.py` | Its case can't occur. It needs an upgraded holder to misread an older holder's word on a rotten chunk, and the two get no link. With all three upgraded it is an ordinary case, and still runs |
| `old_program_erases_views.py` | It stops all peers between releases, and passes unchanged |
| `takedown-misses-old-failed-write.py` | It upgrades a fabric of one without [`issue --alone`](../../bugs/views/copy-from-a-fabric-of-one.md), so its peer now waits. With that one line added it passes. The store's test `a_takedown_erases_a_failed_write_that_an_index_does_not_mention` has its case |

## Planted bugs that the sweep lost

The full run of `sweep --planted` missed three bugs after these changes.

- `old-view-serves-takedowns` and `mending-skips-takedowns` matter only where views have forgotten takedowns, and no simulated fabric begins under rules 2 any more.
  Each now has a direct test that fails with the bug: `a_holder_whose_view_lacks_takedowns_that_the_reader_knows_of_serves_nothing` and `a_holder_learns_a_forgotten_takedown_from_the_others`.
- `any-survivor-excuses` was hidden by the handover: the missing holders gave the chunks back before the last read. It still denies them meanwhile, so its scenario now reads
  during the absence, with the same faults. That caught it on 10 seeds of 10, and all 10 pass without it.

Later changes hid three more. Fetching a missed third copy at once mended what `health-trusts-third-copy` and `levelling-assumes-receipts` break, so those two now turn that fetch off as well.
`checkpoint-drops-deleted` had been caught only by luck, once in a few hundred seeds, and now has an aimed scenario that caught it on 8 seeds of 8. A first draft, with one long absence and few checkpoints, caught it on none of 56.
