# A mesh was set up again from an old view

**How it showed.** An independent tester on live peers ran `lanternway setup 8` on a mesh of 4, through a seed that had missed the first setup. It passed, and 7 of 8 datasets could no longer be fetched. A search for the same kind found more:

- Four setups at once all passed.
- `pin list`, `space`, their HTTP paths, and so Python's `pins()` and `space()`, left out live pins.
- `status PEER`, `peers --site`, `roles` and `declare-lost` denied peers, sites and kinds that the seed had not heard of, with exit code 2.

**Cause.** They judged by the first view that a seed gave. [An earlier fix](../clients/names-looked-up-in-an-old-view.md) covered only pins' names.

**Fix.** Only a confirmed view denies anything (`Session::look_up`), or lists pins and space. A confirmed view can't order two setups, so the role `indexer/founder` keeps the first count that is proposed.

**Left as they are.** `status`, `explain`, `peers`, `roles` and their HTTP paths show the view that they have, with its number, since they are needed most without a majority. A takedown already waits until the caller's view has it.

**Tests.** `a_seed_that_is_behind_does_not_call_the_mesh_new`, `of_several_setups_at_once_only_one_counts`, `pins_are_not_listed_from_an_old_view` and `no_peer_site_or_kind_is_denied_from_a_view_that_is_not_confirmed`.

**Cost.** Listing pins or space takes a round of confirmation, and a majority. Without one, a misspelt name is reported only when the confirmation gives up. A mesh has one more role.
