# A list of stored roles took two time limits

**How it showed.** An independent tester on live peers suspected it. With a majority back after 8 s and one peer still paused, `/v1/stored-roles` was refused after 18 s.

**Cause.** Confirming the view had 10 s, and so had each round of questions after it.

**Fix.** The confirmation and the first round share their 10 s, plus a quarter of a second.

**Still open.** Each further round of 256 roles has 10 s of its own. One limit for all rounds would refuse for good a list that must pass many deleted roles, since the reply has no cursor. A `known_issue_` test in `listing.rs` shows it.

**Test.** `a_late_confirmation_leaves_a_list_of_roles_only_the_rest_of_its_time` in `stops`.

**Cost.** A list whose confirmation came late may be refused where it would have come late.
