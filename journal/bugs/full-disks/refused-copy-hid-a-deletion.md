# A refused copy kept a small holder from hearing of a deletion

**Found by** an independent test of [the mends to the role journal](role-journals-that-could-not-shrink.md#found-afterwards).

**How it showed.** On volumes of 80, 250 and 250 MiB, six roles grew to 85 MiB, the large peers restarted in turn, and all roles were deleted. The small peer stayed full until it was restarted.

**Cause.** A copy that finds no room keeps what has arrived, for the next pull. Each slice was judged by that plus its own size, before it was read. So the slice which said that the role was now empty never fitted.
The count also ignored the keys that later pages had removed, and those that they had made larger.

**Fix.** Each page is judged by what the copy would hold after it, and records by what they do to the role. Only the slices of a role that is new here are refused unread.

**Tests.** `a_holder_that_had_no_room_to_catch_up_hears_that_its_roles_are_deleted`, which failed with values of 5 kB. The property test of copies now checks the count. The case above failed on real peers before, and passes now.

**Cost.** A pull that is refused fetches one whole part first, and not only its first slice.
