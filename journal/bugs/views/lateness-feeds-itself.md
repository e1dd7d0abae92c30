# Probes of late peers kept them late

**How it showed.** On simulated hosts that were 45% busy, one site's restart left roles without an owner for 55 s, and the peers without one view for 107 s. It went on after the load had stopped.

**Cause.** Three things were sent because an answer was late, and none backed off. Anti-entropy probed each silent fellow every 400 ms, and a peer has some hundred fellows. The same lateness began searches for detours.
And a starved peer's turns were a second apart, which admission took for pauses, so it never shed.

**Fix.** Probes double their wait: from 0.4 to 3.2 s, or from 5 to 20 s while a large fabric has an overloaded peer. In that state, only a failed link or a near suspicion begins a search.
A silence is excused as a pause only if the peer was keeping up before it.

**Tests.** `collapse-outlasts-its-load.toml`, `probes_of_a_late_fellow_back_off` and `a_peer_whose_every_turn_is_as_long_as_a_pause_sheds`.

**Cost.** Under overload, a question that a broken link lost is asked again up to 20 s later, and a silent cut is gone round only once its link has failed, except by the peers that watch each other.

**Wrong guess.** At first those waited too. Then one hot role among 40 peers made a cut between two sites cost 31 to 35 views, not 12, and gaps of up to 4 s, since observers convicted peers that a detour would have reached.
`a_partial_cut_convicts_nobody_although_another_peer_is_overloaded` shows it.

## What is left

A host that its calm load already saturates still recovers slowly. With 240 live peers on one core and a calm p99 of 1.1 s, the loss of 60 left roles without an owner for 85 s, against 99 to 114 s before. Nothing was lost.
With [the later rules for starved peers](a-view-for-each-starved-peer.md), one run of a dev build, whose calm p99 was 1.9 s, held one view after 13 s, but roles still waited for 86 s.

In another such run, with a gap of 98 s, the lost peers were out of the view after 30 to 50 s. New owners then sealed a quorum in 2 to 5 s, and waited up to 48 s more for [majority contact](../../../docs/detection.md#majority-contact):
its three round trips must fit in 2.8 s, and frames waited up to 2 s at each hop. A profile of that time was flat, with a third in the kernel, a tenth in TLS, and at most 5% in anti-entropy and 1% in the detector.
In two of four tries, that build did not found this fabric in the runner's 60 s, for the same reason.

In the first run, the verdicts were not what was late. A proposer had them, and was waiting for votes, within 14 s of the kill. Its ballot then took 12 s more.
With every process runnable, the proposer and each group's delegate get a 240th of the core, and their frames waited over a second at each hop. Backing off can't give them more, and no bound holds on an arbitrarily slow host.
In the simulator, such a host also had starved peers marked down one by one. [That is mended](work-that-could-wait.md).

A fabric in which only some hosts are starved [comes to one view sooner](a-view-for-each-starved-peer.md).
