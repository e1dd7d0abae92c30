# Taking a fabric over

**The problem.** A start votes only at the address that its view lists. That leaves three cases with too few voters: all peers at new addresses, a fabric of one that moves, and one move beside a dead peer of three. They need one order that loses nothing which the folders hold.

**The design.** The order begins a history, as a restore's mark does, but for processes that run. One peer finds the others, has each store the pending history, and then gives each a warrant to vote where it is. The next decision is ordinary Paxos on the votes that the folders have, so a view that only the votes hold is found again. The first new view skips, and its digest names the history.

**Options that lost.** None of these was built; each failed on paper.

| Option | What goes wrong |
|---|---|
| Let the strays vote in the old history, and have the view begin a new one | They must first finish any accepted value. The originals may finish another, and one history then has two views of one number |
| One step: store the history and vote at once | Of five peers, three get the order and decide, and its sender dies. The other two are shut out, with writes that only they have |
| A fresh id for each repeat | A second order relabels one peer just as the first one's view is decided, and that peer can never follow. So a repeat takes the id that it finds, and a peer with a warrant keeps its own |
| Keep the warrant on disk | A copy of such a folder would vote anywhere, with no order |
| Let a folder that was left out join later | It may be an original that ran on with no new view, and its role logs would differ under one generation |
| A bare majority | Two absent peers of five can have a slot's only copies, and can't join later. So every slot needs enough holders, unless the operator accepts the loss |
| The command as the leader | It can reach only the seeds that it is given, and the decisions would be outside the core |

**Skipping in the first view.** A restore's peers hold their slots back until they have asked for the skip. A take-over has processes that already serve, and one admission would give them a majority before any skip. So the proposer puts the skip in every view that it composes while the history is pending.

**A wrong guess.** The skip of a restore seemed fit as it was. But about eight in quick succession leave the version so far ahead of the clock that each later one skips 17 to 34 million, and 170 of those reach 2^32. Pods without stable names may need an order at every restart, so a take-over's blind skip is 64 times smaller.

**Another.** The first version counted every folder that its view lists as a whole holder. An independent test gave one peer a new disk while another was behind, moved all three while those two were refilling, and let the third come late. It was left out with the only copy of 40 chunks. Each peer now names the slots that its folder is known to lack, and counts only for the others. A folder that no stop token or boot record vouches for counts for none, or its slots would wait for the very peer that the order has shut out. `backup` had the same flaw, and uses the same rule.

**Reports.** The peers store the new history one after another, so each had met the others as strangers, and `status` said so for 30 s. It now leaves out an address at which its view has a member up. And old folders that had a majority never met their successors, since only a peer without one greeted its seeds. A start now greets the seeds that its view does not list, once, and goes on with any that is of another history. Three greetings broke the silence of a calm fabric. Asking the addresses that were left would find more, but would dial strangers' machines for ever.

**The price of storing first.** If the order dies after a minority has stored the pending history, and the old one then regains its majority, that minority stays out. It refills, or a later take-over joins both.

**Dating.** The command takes a stamp of the leader's clock, and the leader one of each peer's. Every step names its end on the receiver's clock, so a delay only makes it end sooner.

**Tests.** `take_overs.rs` gives it twice, late, from two peers at once, and with a crash of the leader, of another peer or of all at every eleventh frame. `backups.rs` has the three cases on real processes.
