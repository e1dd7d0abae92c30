# Roles could not be listed while any peer was down

**How it showed.** With one peer dead, `roles --stored` and `/v1/stored-roles` waited 10 s and were refused. The page could not show which roles were suspended.

**Cause.** The list asked the view's whole succession, which ends with the peers that are down.

**Fix.** It asks those that are up. That alone would hide roles, so it is refused at once while a slot has no quorum or is incomplete. An empty holder does not answer while a fellow holder is down.

**Tests.** `roles_are_listed_while_a_peer_is_down` in the gateway's `http`, `the_peers_that_are_up_speak_for_the_fabric_only_while_every_slot_has_a_quorum` in `views`,
and `an_empty_disk_does_not_stand_in_for_a_holder_that_is_down_in_a_list_of_roles` in `wire`.

**Cost.** A list looks at each slot of each peer that is down.
