# Commits waited for confirmations of the view

**Found by** a new run of an independent test of limits, whose calm set-up no longer held.

**How it showed.** Offered 20 commits a second, an idle fabric of three made 94 in 10 s. `582652bd` made 199.

**Cause.** Since [a woken gateway acted late](../orders/a-woken-gateway-acted-late.md), each stamped change had the view confirmed after its basis. Every peer must answer that, so a peer gets eight at once and then one each 240 ms. One writer at one gateway showed it plainly: ten commits of 30 ms, and then 240 ms each. An edit that waits in line takes a second basis in its turn, so the whole line went at that pace.

**Wrong guesses.** The line itself, and busy processors. The peers were mostly idle. Commits that took turns at three gateways, 55 ms apart, hid the limit.

**Fix.** The catalog's clock is a witness that did not stand still with the gateway. A gateway keeps each catalog's last basis after which a confirmation succeeded. If the same owner has since counted under 0.5 s more than the gateway, no freeze came between, and the clock's id is only compared. Otherwise, and after 8 s, the view is confirmed as before. The others miss no peer within 0.5 s, so a confirmation would have shown no more.

**Not chosen.** More confirmations a second, which load all peers. One for each request, before the line, which misses a freeze in the line and leaves a single writer at four a second.

| Three peers on three cores | `582652bd` | Before | After, in a debug build |
|---|---|---|---|
| One writer at one gateway | 12 ms | 240 ms | 13 ms |
| 199 commits, offered in 10 s | 10 s | 37 s, and 39 failed | 10 s |

Each was run once. The first two columns were measured beside a compiler.

**Later.** A catalog [can be frozen with its gateway](../orders/a-frozen-pair-acted-late.md), so most peers' clocks must now agree.

**Test.** `witnesses.rs` in the gateway has the rule. No test measures the pace.
