# A minority went on acting

No data was lost in any of these, since slots' quorums and seals need no majority of the roster.

## As the roster grew

**How it showed.** Five of nine peers voted for eight joiners, and were cut off before they heard the decision. They acknowledged writes for the whole cut.

**Cause.** They were still a majority of the only roster that they knew.

**Fix.** From its vote for a join or a removal, a peer answers pings only as a sign of life. After the decision it does the same to those who still have the old roster.
The deciding quorum has a voter in every majority of the old roster, so every proof of that roster began before the decision. A voter whose view stays undecided for a second asks for it to be concluded.

**Tests.** `a_side_that_voted_for_joiners_and_never_heard_the_outcome_is_no_majority`, and `votes_for_another_roster_end_the_proofs_of_this_one_and_convict_nobody`.

**Cost.** Writes stop while a join or removal stays undecided for over about 2 s. There is one new message, sent only under rules 3.

**Option that lost.** Dropping the held proof when the roster changes. Every join would hold up all writes for a round, and a side that never learns of the change would go on.

## After a freeze

**How it showed.** A peer whose clocks all stood still lent its old proof as a fresh one, and a role activated in the minority.

**Fix.** An activation waits for a check in which every answer is given after the question. No clock's word on an age enters that. The checker's excuse for it is gone,
so the regression `frozen-peer-lends-an-old-proof` now demands this.

**Cost.** Two new messages. An activation can no longer borrow another peer's proof.

**Wrong guess.** Confirmations are such a check, so activations first used those. But a confirmation waits while a majority has voted for an undecided view. On overloaded hosts that is
most of the time, and in three seeds of a site's restart the longest gap in a role grew from 29 to 49 s to 53 to 98 s. Only fabrics under older rules still do that.

## What no protocol can do cheaply

A frozen minority still acknowledges writes for up to 3 s after it wakes. Take two runs. In one, a side gets a write just after its last proof. In the other, it is frozen just after that proof,
is cut off, and gets the same write when it wakes. Its clocks and its messages are the same in both, so it acts alike. To refuse in the second run, it must in the first hear from a majority
after the write has arrived. That is a round of the whole roster for every batch of writes, 160 to 390 ms at full size, in place of one round trip to a holder.
The same argument shows why the window can't be zero for any cut. Such a write is as safe as any other inside the window.

Nothing cheaper sees such a freeze. A stopped process and a suspended machine already show in the boot clock or the wall clock. A clock outside the machine is a message, and takes the same round.
A faster heartbeat shortens the window and doesn't close it, and the two holders can't vouch for each other, since both stood still.
A test on real processes suggested that only a write which lacks its third holder's answer should wait for fresh contact. But every write lacks that answer when its second arrives.
Up to that moment the frozen pair has the inputs of a calm run whose third holder is a little slower. So each calm write would wait for the slowest holder in place of the second, which is what a quorum is there to avoid, and three frozen holders would still acknowledge.
Word that the third was there a moment ago does not help, since only the stopped clock says how long ago that was. If the pair was declared lost meanwhile, it can't hear of that behind the cut, and the order is the operator's word that it will not answer again.
`freezes.rs` in the peer's `wire` shows the write, that it is kept, and that the window closes.
