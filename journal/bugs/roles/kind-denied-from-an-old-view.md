# A kind of role was denied from an old view

**How it showed.** After an upgrade added a kind, a gateway that heard no majority said `no_such_kind` for a role that had answered elsewhere.

**Cause.** The router judged by its own view alone. Messages between roles go through the same code.

**Fix.** It first sends `ConfirmView` to a peer, to its own if it has one. That peer answers with its view's version once a majority has confirmed it, as for an absent chunk. The kind is denied only from that view or a later one.

**Tests.** `a_kind_is_not_denied_from_a_view_that_is_unconfirmed_or_old` in the router's `routing`, and `a_kind_that_nobody_runs_is_denied_once_the_view_is_confirmed` in the peer's `wire`.

**Cost.** A misspelt kind takes a round of confirmation. The request and its answer are new variants. Older peers drop the request, so a new native client that meets only those ends with a refusal after 10 s.
