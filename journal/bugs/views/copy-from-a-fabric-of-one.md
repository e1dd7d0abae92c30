# A copy from a fabric of one forked the views

**How it showed.** An independent tester on live peers founded a fabric with one peer, copied its folder, and added three peers. Started on that copy, the founder decided a view by itself, denied an acknowledged chunk, and acknowledged an append that was lost.

**Cause.** In the copy's view it is the whole roster, and so a quorum.

**The first fix failed.** A sole member that had restarted listened for 3 s, and the proposer greeted the eldest member twice a second while that was down. Behind a cut the copy still forked.
We wrote that no fix exists, since its disk and all that it hears are those of a fabric that never grew. That forgot its credentials, which are kept outside the folder and can change as the fabric grows.
Waiting for seeds stops a founder whose seeds are its future peers, and a mark on the machine misses a copy that runs elsewhere.

**The rule.** A peer that is the whole roster decides a view that keeps it so only if its credentials allow that, and those admit nobody. Growing replaces them, with the key and the tokens. No removal leaves one peer, so the right is never needed again.

| The copy has | What happens |
|---|---|
| Current credentials | It waits, even beside a new joiner, until it hears of newer views |
| Its old credentials | It runs, but no current peer or token fits it |

**Who may admit the first joiner?** The true founder and its copy both have a roster of one and new credentials. Three answers were weighed, by argument:

| Option | Cost |
|---|---|
| An offline `grow` command marks the folder | The founder must stop, `issue` alone no longer adds a host, and a copy with the mark is a founder's first folder again |
| A running founder marks its folder when it sees new credentials | A founder that was stopped at that moment needs the command after all |
| The credentials name the first joiner (chosen) | That peer must be started before any other |

With the third, the copy forks only if the named peer asks it for admission from an empty folder, and neither hears from the rest. The mark does not spare anyone that: a copy from just after the growth, beside the same empty folder, is a whole roster of two.
So the case is already among the assumptions, as two founders that start again from nothing. Credentials that are issued after `rotate --finish` name nobody.

`issue` of a second name does the growing, as a rotation in which only the tokens overlap. The founder reads its new file while it runs. Stopping it there would make `issue` an outage until the joiner starts, so it keeps its right,
but takes the new tokens only once its roster has two. An old copy that is handed the new file while it runs therefore serves no current client.

A first draft refused `rotate` until the growth was finished, since it would otherwise have drawn no key. An existing test showed that this broke a documented way, and now the two nest.

**What stays.** A client that still has the first tokens can be served by a copy that still has the first credentials. Nothing tells those two from a fabric that never grew.
Old credentials say nothing about acting alone, and neither does an old authority, so a fabric of one from an earlier release needs the operator's word, `issue --alone`. Trusting old credentials would have left every grown fabric open. `up` knows its own fabric, and does that by itself.

**Gain.** The fork behind a cut is gone, a fabric of one restarts 3 s sooner, and nobody greets a dead eldest member. **Cost.** A copy with no seeds, which nobody dials, waits until it is given one. A fabric of two can't shrink.

**Tests.** `such_a_copy_waits_behind_a_cut_even_beside_a_new_joiner_and_rejoins_once_that_heals`, with the planted bug `member-acts-alone-unbidden`; on live peers, `a_running_fabric_of_one_grows_and_an_old_copy_of_it_serves_no_current_client`.
