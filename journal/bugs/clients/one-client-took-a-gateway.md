# One client took all of a gateway's connections or memory

**Found by** an independent test of access. A pool a little larger than the limit, asking twice a second on each connection, kept another address from any answer for 30 s. One client's 128 downloads took all memory for replies, and cut 4 or 5 of another's ten paced ones.

**Cause.** The budgets knew connections, and no clients. Room was made only by closing whatever had been quiet longest, so a client that kept moving kept everything, and took the room of any that paused. The one guard counted running requests, which a pool of kept connections has few of.

**Fix.** `connections/ledger.rs` counts connections, replies and uploads by client, and one rule takes all three.

- What is idle or stalled goes first, from the client that has most. A client with less than the asker loses a transfer only after 30 s of silence.
- Otherwise a client with over a sixteenth of the budget gives something up, if it still has far more than the asker afterwards.
- Readers without a token have half of the replies' budget. Before, they were refused whenever anybody's replies took half.

The listener's queue is first come, first served, so one of the large client's connections at its head blocked everybody behind it. Such a connection is now closed once it has waited 4 s, or at once if the queue is half full. The kernel gives both figures.

**Options that were not built.** Taking from any client that has more would cut transfers in an ordinary crowd, where a 503 wastes less. A waiting room in the process would need file handles, which are what is short.

**What an independent test of the fix found.** All three were regressions.

- Four equal clients cut each other's transfers, 60 downloads or 430 uploads a run, since two transfers more counted as far more. It now takes three times as much. Shares also even out without cuts: after a refusal, clients that have their equal part begin nothing more.
- A proxy's new connection asked as the proxy, whose share is always near nothing, so each one cut a running request. It now takes only spare ones.
- Readers that stopped after a burst kept their room for their whole [rest](a-stop-misjudged-its-clients.md) of 2 minutes. Against a client with no more, they get 10 s.

**Cost.** The large client loses connections: 47 of 17,773 requests in the test's pool. Behind a proxy that `--proxies` doesn't name, everybody is that client. Sixteen addresses together can still fill a budget. Others wait up to 4 s for a connection.

**Tests.** The first five of `crates/gateway/tests/http/shares.rs`.
