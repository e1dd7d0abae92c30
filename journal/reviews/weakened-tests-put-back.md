# Weakened tests, put back

A review of the history listed tests whose limits were loosened after a failing run, and a review of the design listed checks that can't fail. Both came from reading. This is what running them showed. Times are seconds of CPU on a busy machine.

## Tests

| Test | Found | Now |
|---|---|---|
| Chunks within 3 s on full lines | Weakened. It already names its symptom, and fails outright at 5 s | [Mended](../bugs/network/where-slow-chunks-waited.md), and ordinary |
| Writes in `homes-crowd.toml` | The limit was deleted. The p99 is 2.8, 3.4 and 4.3 s on seeds 1 to 3 | 5 s again |
| Owners on a saturated machine | Raised to 30 s. All 8 seeds keep 22 s. The 23 s of an earlier build was not traced | 22 s again |
| A call on full disks | Already mended, in `7455248a` | Ordinary, on 12 seeds |
| A thousand overloaded peers | Ignored, and any violation satisfied it. Seed 1 now keeps the 30 s, but 48 running peers are marked down | An expected failure for lateness or such verdicts alone. 77 s |
| When the router refuses | Half wrong: the window's test passes when counted from its first step. A lasting excess does wait 4 s | Both halves of the run are held. An expected failure asks for a refusal after 1 s, since one at once would refuse in every stall |
| 44 dark hosts out in 12 s | Weakened. It already names its symptom, and fails outright at 20 s | [Mended](../bugs/views/a-dead-proposer-plans-nothing.md#the-last-quarter), and ordinary |
| Eight peers beside a download | Judged by the mean. Of 16 seeds one takes 0.251 of the line, and the rest at most 0.171 | The mean stays. An expected failure looks for such a seed among 64, at 7 s each |
| A large role's return, on three sites | The role has 3, 5 and 3 owners in turn, though all lines are alike | An expected failure. 1 s |
| Misses round a busy cache | Half are served at 60,000 µs a megabyte, and none fails at 40,000. There the cache is no longer spared, so that old assertion stays out | Both limits are held |
| Dropped pins after a start | The excuse was wide. But a manifest may be written between a drop and its freeing, so the drop's age can't be the rule | A pin that one start found gone may come back only beside a manifest that was there then |
| Lanternway's invariants | Half wrong: the index must have each version whose publisher refreshed it. Datasets show no pin to write under. Freeing is indeed unchecked there | Each retired release's root must be freed |
| Two model checks that CI never ran | Confirmed | That of views passes, and runs. 250 s. That of two stalls was stopped unfinished after 82 minutes of CPU, though its label says three. It stays ignored, and the cause is not traced |

## Scenarios that were in no test

Each is an expected failure in `crates/sim/tests/simulated/strain.rs`. Any other violation fails it outright.

| Scenario | Found | CPU |
|---|---|---|
| `site-restart-feeds-itself.toml` | The first peer never catches up. Asking late holders for receipts more seldom, as `0d25851f` does, did not mend it without that commit's other changes | 45 s |
| `homes-lose-their-hub.toml` | Roles wait 18 s, and 2 running peers are marked down | 24 s |
| `full-lines-keep-requests-waiting.toml` | The reads' p99 is 20 s. At `5c587b5d` it was 17 s | 44 s |
| `pause-busy.toml` | Seed 5107 had 108 failures at `5c587b5d` and now has none, which is no fix: 5108, 5109 and 5111 have 56, 604 and 39. So the test runs until a seed fails | 38 s a seed |

The live script `drop_evicts_full_peers.py` was not run, and is still in no test.

## Checkers

These excuses are narrower now. Seeds 0..3000 and every regression pass. No planted bug shows yet that they catch more.

| Check | Excused before | Now |
|---|---|---|
| `acknowledged`, `handed_over` | A once-damaged peer had every chunk | Only those that it had synced when it was damaged. `check_moves` keeps the wide excuse |
| `answered` | A once-rotten disk could acknowledge anything | Only a chunk that it had synced before the damage |
| Verdicts by probe | Off whenever `queue_ms` was set | On |
| A move that costs a site | Off once any member reported its space | Off only once a member has a ration |
| Leftovers | Most holders had no room | And no other peer has room for the slot |

Since then, the simulated operator no longer repeats a `declare-lost` that a peer has confirmed.

These are confirmed by reading, and unchanged:

- `is_held_to_share`, `sites_due` and `unplaced` copy the planner's rules, and so can't find a fault in them.
- An unreadable index on a rotten disk counts as keeping every pin.
- The tests of volumes do nothing without root.

One is wrong as proposed. Any unreported peer explains a missing copy in `accounts_for`, but a verdict names only the oldest of the stale reports, so a right one need not name a fellow holder. It must still not say healthy.
