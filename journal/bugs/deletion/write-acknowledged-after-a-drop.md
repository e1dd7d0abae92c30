# A write was acknowledged under a dropped pin

**How it showed.** A role awaited `drop_pin`, and a client's next write under that pin got 201 and was then freed. The sweep's publishers skipped this check for roles' pins.

**Cause.** A drop ended once its own caller had the view. Another caller and two holders might not have it yet.

**Fix.** The caller asks every peer that is up, and the drop ends once no slot has two holders that have yet to show the view. So one silent peer delays nothing.
Confirming the view for each pinned write would need no such wait, but would put a round of the whole roster into every write of a release.

Two holders behind a cut, once they are marked down, can't be waited for, since they may be dead. They acknowledge nothing after the 3 s of promise 4.

**Tests.** `a_drop_ends_only_once_no_two_holders_of_a_slot_have_yet_to_hear_of_it`; the publishers' check now covers roles. It meets the race too seldom for a planted bug.

**Cost.** One small request to each peer for each drop. With two holders of a slot silent, a drop waits until one is marked down, and may end as unknown.
