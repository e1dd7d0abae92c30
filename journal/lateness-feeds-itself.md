# Probes of late peers kept them late

**How it showed.** On simulated hosts that were 45% busy, one site's restart left roles without an owner for 55 s, and the peers without one view for 107 s. It went on after the load had stopped.

**Cause.** Three things were sent because an answer was late, and none backed off. Anti-entropy probed each silent fellow every 400 ms, and a peer has some hundred fellows. The same lateness began searches for detours.
And a starved peer's turns were a second apart, which admission took for pauses, so it never shed.

**Fix.** Probes double their wait: from 0.4 to 3.2 s, or from 5 to 20 s while a large fabric has an overloaded peer. In that state, only a failed link begins a search.
A silence is excused as a pause only if the peer was keeping up before it.

**Tests.** `collapse-outlasts-its-load.toml`, `probes_of_a_late_fellow_back_off` and `a_peer_whose_every_turn_is_as_long_as_a_pause_sheds`.

**Cost.** Under overload, a question that a broken link lost is asked again up to 20 s later, and a silent cut is gone round only once its link has failed.
