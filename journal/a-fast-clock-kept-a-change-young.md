# A fast clock kept a dataset's change young

**Found by** an independent test of the clients.

**How it showed.** A catalog's owner was ten minutes fast, and crashed amid a commit. Its successor finished that 40 s after the publisher had given up, and so retired a version and opened the dataset.

**Cause.** A change's age was the new owner's wall clock less the old one's, and a time in the future counted as now.

**Fix.** A basis names its generation, and is outdated in any other. So is one that lies 10 s in the future. A sender that still waits takes a new basis, and the audit is kept.

**Cost.** A change that meets a failover takes one more round trip.

**Still open.** Within one generation, a clock that is set back by as long as the change waits hides that wait. The steady clock would not, but a basis comes from a read, which another holder may answer by its own clock. Making it a write would keep a full fabric from retiring versions. Taking only the owner's readings could starve changes at an overloaded owner. Neither was built.

**Test.** `a_fast_clock_keeps_no_change_young`.
