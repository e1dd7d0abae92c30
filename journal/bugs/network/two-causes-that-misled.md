# Two causes that misled

[A newcomer](../../reviews/a-newcomer-followed-the-manual.md) was told during a backup's halt that a peer "is still catching up". A halted peer gave native callers that refusal, since they retry on it. It now has one of its own, on which they retry too.

A call whose async method was only slow ended with "too few of the peers that it needs answered in time". An owner says nothing until a call ends, so its caller can't tell a slow method from a silent peer. The cause now names both.
To have the owner say that a method runs would take a message for each slow call, only to choose between two sentences.

**Tests.** `a_client_is_told_of_the_halt` and `a_call_that_does_not_end_may_only_be_slow_and_says_so`.
