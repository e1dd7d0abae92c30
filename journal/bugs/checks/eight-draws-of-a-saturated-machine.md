# Eight draws of a saturated machine

`roles_on_a_saturated_machine_get_owners_in_time` allowed a role 22 s without an owner, on seeds 1 to 8. After the envelope got smaller, seed 2 took 23.5 s. [An earlier change](../network/peers-that-nobody-dialled.md) had met the same with a timer that did nothing.

**No regression.** `selvedge sim` ran the test's scenario on seeds 1 to 88. Its program has one more kind of role than the test's, so its seeds draw other schedules.

| Build | Mean | Over 22 s | Longest |
|---|---|---|---|
| `954cd35a` | 16.0 s | 12 | 25.7 s |
| `9e969d87` | 14.6 s | 3 | 25.4 s |

So no build has kept that limit. The release would have failed eight fresh seeds seven times in ten, and this build one time in four.

**The tail.** The times fall in two groups, up to 19 s and from 22 s. All three slow runs of the new build went the same way. The first view after the site's death came at 5.6 s, and left 116 or 117 of 120 peers up, though 30 were dead. Those had begun to start again by then. The next view took 8 to 9 s more, beside their handshakes, and a third 4 s. The roles were activated in the 5 s after that. [A later entry](../views/a-crashed-site-was-outwaited.md) has the cause.

**The replacement** takes 24 seeds. Their mean must be at most 16 s, at most three may pass 22 s, and none 28 s. By the figures above, the release would fail it more often than not. It is weaker in one way: a single run may now take 22 to 28 s. That is a known issue, with an expected failure that keeps the old limit.
