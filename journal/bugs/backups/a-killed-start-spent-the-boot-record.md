# A start that was killed at the wrong moment spent the boot record

**How it showed.** A stress test killed one of two live peers 25 to 40 ms into its start, beside a dead third, and views then waited for the dead one. It did so in 4 of 4 sweeps. Once in 30 rounds of quick restarts, 136 of 256 slots waited instead.
[The last fix](an-unadmitted-start-spent-the-boot-record.md) had admitted both, and a third case was a known issue.

**Cause.** The rule was that a start spends the record, and writes its own when it can. That left four gaps.

| From | To | Lost |
|---|---|---|
| The journal of views is read | The start is on disk | The vote and the slots |
| A view admits an heir, which does not hear of it | A later heir hears of it | The same |
| The admission | The slots are taken up | The slots |
| They are taken up | The role journal's first sync | The slots |

**The new rule.** A process whose folder matched replaces the record in one write, and never erases it. At each moment the record describes what a kill would leave.

- Before its start is on disk, its record also names the start that it follows. The next start accepts either as the journal's last.
- A record names the last process that took up the slots, and so all starts since then are known to be heirs. A view may list any of them. One that it admitted with doubts does not count, since another folder may have run in between.
- The predecessor's word on the slots is passed on until they are taken up, and not only until the admission. It still names the last view that it speaks for.
- The slots that a start takes up as trusted are recorded at once. They rest on nothing that it has yet to write.

**Not chosen.** Leaving the old record in place during the first sync. A record allows for one more batch, so a second kill there would have ended it.
Accepting any one unknown start after the record's writer needs no new field, but would trust a process that had run without the record.

**Tests.** `kills_at_any_moment_of_a_start_cost_no_vote_and_no_slot_beside_a_dead_peer` kills three starts in a row, before and after each of their disk operations. In membership's model there are `kills_at_any_moments_of_a_peers_starts_cost_it_no_vote_beside_a_dead_one` and `a_lone_start_keeps_the_vote_of_a_process_that_never_heard_of_its_admission`.

**Cost.** One more write to shared memory at each start. The last release's records are still read.
