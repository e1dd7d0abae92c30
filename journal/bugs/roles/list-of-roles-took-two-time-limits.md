# A list of stored roles took two time limits

**How it showed.** An independent tester on live peers suspected it. With a majority back after 8 s and one peer still paused, `/v1/stored-roles` was refused after 18 s.

**Cause.** Confirming the view had 10 s, and so had each round of questions after it.

**Fix.** The confirmation and the first round share their 10 s, plus a quarter of a second.

**Still open.** Each further round of 256 roles has 10 s of its own. One limit for all rounds would refuse for good a list that must pass many deleted roles, since the reply has no cursor. A `known_issue_` test in `listing.rs` shows it.
A round takes at least the longest round trip, so at 100 ms a list is late once it must pass some 25,000 roles. These ways out were weighed, and none was built:

- A short page with a cursor. A program that takes a short page for the last would miss roles.
- Finishing the list for the caller's next try. That would miss a role which was made between the tries.
- Asking only for live roles, and then for the other holders' copies of those. A peer must still pass its deleted roles, so no fixed time is enough.
- Larger pages. They move the limit, but hold a peer up for longer, and may not cross a thin line in time.

So with this interface such a list is either late or refused for good, and it stays late.

**Test.** `a_late_confirmation_leaves_a_list_of_roles_only_the_rest_of_its_time` in `stops`.

**Cost.** A list whose confirmation came late may be refused where it would have come late.

**Tried again, and taken back.** `633e71b2` gave all rounds one limit. An independent test then got 503 at every `limit` from a healthy fabric with 9,000 deleted roles behind caps of 1 Mbit/s, which had answered in 12 s. A refusal would need a cursor.
