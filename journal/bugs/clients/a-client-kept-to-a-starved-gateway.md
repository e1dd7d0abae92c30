# A client kept to a starved gateway

**Found** by reading, while the one slow machine of 280 was traced. That machine's failures had another cause: its native client's own core was full.

**How it showed.** Eight threads of one Python client stored and read 16 kB chunks for 15 s, on five live peers. The first gateway ran at the lowest priority beside a busy loop.

| Two runs each | Pairs of requests | Median, ms | p99, ms |
|---|---|---|---|
| Before | 64; 178 | 2,008; 359 | 4,142; 2,488 |
| After | 567; 979 | 5; 5 | 3,440; 423 |

**The cause.** The client left a gateway only after a refusal or 12 s of silence. A starved one gives neither.

**The fix.** Peers already measure how long frames wait on their machine, and tell each other. A slow response now has that figure in `Selvedge-Late`, if it is over 50 ms, and the client then begins its next request at the next gateway.
It comes with the visit that explains a slow request, so a quick one pays nothing, and at most 50 clients a second leave. The requests that are under way still wait, which is the p99 above.

**Not built.** Leaving after any slow answer needs no header, but a slow role or a large body would then drive a client away from the nearest gateway and its cache.

**A wrong guess:** that native clients depend on a saturated site-mate in the same way. With four of a site's eight live peers at 0.3% of a core, among 136 peers, that site's client failed no chunk read, and had 8.9% of the slowest reads, for a share of 5.9%.
Ten role writes of other sites' clients failed before those four were marked down.

**Tests.** `a_starved_gateway_says_that_it_is_late_until_it_has_caught_up` in the gateway's tests, and `test_a_client_leaves_a_gateway_that_is_late`.
