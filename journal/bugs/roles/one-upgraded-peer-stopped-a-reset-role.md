# One upgraded peer stopped a role that was deleted after a rollback

**Found by** an independent test of the manual's rolling upgrade.

**How it showed.** A role had migrated, was rolled back and deleted, and worked again. When one other holder got the new build, every call gave 503.

**Cause.** The word that a role needs a higher version outlived the deletion, in its owner and in the view. The role went to the one new holder, which [may not migrate it alone](new-fields-and-rollbacks.md), and nothing gave it back.

**Fix.** That holder has read the newest state, so it takes the word back in the view, and callers wait for that. Clearing it at the deletion would miss what other holders have said.

**Cost.** The role moves twice. Past 1,024 outgrown roles a view lists whole kinds, and that is not taken back.

**Test.** `one_upgraded_peer_stops_no_role_that_was_deleted_after_a_rollback`.
