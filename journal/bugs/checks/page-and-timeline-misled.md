# The page and the timeline said things that were not so

**How it showed.** The page counted a download that was cut off as a success of 2 ms, and a request whose client gave up not at all. On a full fabric it showed a bound as a count, and said nothing of refused writes.
A suspended role looked like any other, a dead peer's filter showed no roles, stale news stayed green, and an earlier fabric's peers outlived a new sign-in.
The timeline blamed a pause of 100 ms for handoffs that a `leave` caused 11 s later, and gave no cause for 37 of 89.

**Cause.** The gateway timed only the head of a response, and only if it got that far. The timeline guessed from the faults at the two owners, though owners change only by views.

**Fix.** `selvedge_http_exchange_seconds` is recorded when a request's last part is dropped, however that happens. That was not enough for a chunk, which is one part that the connection takes at once, or for an upload that was broken off, which gets 400. Both still counted as successes.
So a body's last byte is handed over apart, and an unfinished request counts as abandoned. The page starts afresh at each refused token, and takes its figures back when it has no news.
The simulator writes which change of which view gave each generation its owner, and the timeline names a fault only if it is of a kind that leads to that change, at that peer, at that time.
It then still blamed a lasting loss of 0.1%, or one cut link, for what a later fault did. Now slight loss is no cause, a cut counts on both its sides, and the latest of several partial faults wins.

**Tests.** `test_page.py` and `test_timeline.py` in `checks/users`.

**Cost.** One more histogram, at most one more write for each reply of over 128 KiB, and one more line for each handoff in a trace. A trace from an older build shows no causes.
