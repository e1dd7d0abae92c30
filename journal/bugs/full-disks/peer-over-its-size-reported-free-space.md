# A peer over its size reported free space

**Found by** an independent test of the operator's tools.

**How it showed.** Three folders of 104 MiB got `--size 64MiB`. Every chunk was refused, while `status` and the metrics said that 146 of 189 MiB were free. So the alert on free space did not fire.

**Cause.** Such a peer gets room beyond its size to shrink in, and reported that.

**Fix.** It reports nothing free until it has shrunk. The budget still counts the room.

**Test.** `a_peer_that_holds_more_than_its_size_reports_nothing_free`.

**The reserve.** A later test found a third of the size free on peers that were full, because their roles' reserve was that large. The manual's alert now reads the room for chunks, which leaves the reserve out (`a_peer_that_its_roles_reserve_has_filled_reports_no_room`).

**Left as it is.** That test also found that no peer of a full fabric is ready. P55 promises that, and the manual now says so.
