# Old machines served beside the fabric that had taken them over

**Found by** an independent test of suspected losses. Three peers were copied to new machines and taken over there. The old machines then rebooted within reach. Both sides said `healthy`, acknowledged writes, and never named each other.

**Cause.** A fabric greets only its seeds and members, so the two never met. Had they met, a majority would not have given way.

**The fix.** Each peer of a take-over records three of the addresses that it has left, and greets them every second, for good. A process of the replaced history that gets such a greeting stops, and marks its folder `VACATED`, or its unit would start it again. It deletes nothing.

The danger is a rehearsal on copies, which must not end the real fabric.

| Rule for a majority | Why not |
|---|---|
| Stop if there has been a cold start since the view that was taken over | A real fabric that was stopped for the copy has had one, before the rehearsal began. And any would stop at its next power cut |
| Stop if this process began after the take-over | A rolling restart of the real fabric ends it |
| Stop if this process was admitted after the take-over, and by the last cold start (chosen) | Those are most of a fabric that has started cold since. The rest then lose their majority |

The greeting carries the take-over's age, so no two clocks are compared. A peer whose fabric has run on says so. The greeters record that and pass it on, and from then on they end nobody, also after either side has lost power.

**What stays.** Old machines may acknowledge writes until the next greeting, or while they are out of reach. A real fabric that starts cold after a rehearsal, and only then comes within its reach, can't be told from forgotten machines. It stops with its data whole, until `VACATED` is deleted.

**Cost.** Up to three vain dials a second for each peer that has taken part. The journal of views has one more kind of record, so the release before can't open such a folder.

**Tests.** `replaced.rs` in membership's model. It replaces a test which showed that both sides served. About one seed in a hundred of a sweep now takes its fabric over before the read-back. Its first sweep found that an order [left out peers behind NAT](a-take-over-missed-machines.md).
