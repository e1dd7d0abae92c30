# A fast clock kept a dataset's change young

**Found by** an independent test of the clients.

**How it showed.** A catalog's owner was ten minutes fast, and crashed amid a commit. Its successor finished that 40 s after the publisher had given up, and so retired a version and opened the dataset.

**Cause.** A change's age was the new owner's wall clock less the old one's, and a time in the future counted as now.

**Fix.** A basis names its generation, and is outdated in any other. So is one that lies 10 s in the future. A sender that still waits takes a new basis, and the audit is kept.

**Cost.** A change that meets a failover takes one more round trip.

**Test.** `a_fast_clock_keeps_no_change_young`.

## A clock that was set back

Within one generation, a wall clock that was set back by as long as a change waited still hid that wait. So did the fast clock of another holder, since that may answer the read which gives a basis.

**Fix.** A basis also has the owner's steady clock, and a change is as old as the larger of the two differences. The wall clock stays because it may count a machine's sleep. A read that looks at the steady clock is left to the owner, as one that needs a migration is. A gateway adds the request's age in a field of its own, since a young steady clock has too little to subtract it from.

| Option | Why not |
|---|---|
| Make the basis a write | A full fabric could retire no version |
| Let any holder answer, and refuse its basis | An overloaded owner's changes could starve |

These were reasoned, not built. The first fix took the second for the only way to use the owner's clock. But a holder can decline the read, and the change needs the owner anyway.

**Cost.** An upload now waits for a silent owner before its first read, not just after it. `GET /v1/datasets/NAME` has a read of its own, which still does without the owner.

**Tests.** `a_clock_that_is_set_back_keeps_no_change_young`, `a_change_ages_though_the_clocks_are_set_back_meanwhile` and `only_an_owner_dates_a_change_and_any_holder_gives_the_revision`.
