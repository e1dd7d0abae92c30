# Pins got forgotten ids after an unmarked restore

**How it showed.** A review of restores found it. After one without `selvedge restore`, a new pin had the id of a forgotten one. Whoever still had that id wrote under a stranger's pin, or dropped it.

**Cause.** Ids were counted in the view, and only a marked restore moved the count on.

**Fix.** An unmarked restore looks like any restart, so any restart is treated as one. The proposer puts an `Edit::SkipPins` before a new pin if it has itself restarted since the last skip, or if no process from before that skip is up.
The count goes to that view's range of ids, and on by chance among 2^21 places. The ids in between count as dropped.

**Test.** `no_restore_without_a_mark_gives_a_pin_a_forgotten_id`. `a_fabric_with_drops_and_forgotten_takedowns_opens_whole` had expected the next id to be 3. It now checks that 2 was used, that 3 was not, and that the next is none of the used ones.

**Cost.** After a restart, ids have eight digits or more. Each skip makes holders look once for dropped chunks. It needs view rules 3.
Two histories that skip in the same view can still meet: with a hundred pins in each, once in 10,000 times.

**Option that lost.** A skip in each view that admits a restart needs no knowledge in the proposer, but makes every holder search its chunks at every restart, in fabrics with no pins too.
