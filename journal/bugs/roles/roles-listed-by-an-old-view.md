# Roles were listed by an old view, or from an old disk

**How it showed.** A client that had been idle asked a peer that had stopped, and failed after 10 s. It would not have asked a peer that had joined. And beside a holder that was down, a rebooted one answered, though it might have an old disk.

**Cause.** The list took the caller's view as it was, and only a blank copy kept a holder from answering.

**Fix.** The view is confirmed first. Beside a holder that is down, only a trusted copy answers.

**Tests.** `a_client_that_was_idle_does_not_list_roles_by_its_old_view`, and `an_old_disk_does_not_stand_in_for_a_holder_that_is_down_in_a_list_of_roles`.

**Cost.** A list needs a majority, and waits while such a slot does.
