# Tools showed zeros and green where they knew nothing

Independent tests with a real Prometheus and a browser found these on `582652bd`.

| It showed as | Cause | Now |
|---|---|---|
| No critical alert after the majority was lost | An unknown verdict was exported as zeros | Those are left out, and `SelvedgeNoMajority` fires |
| One missed scrape raised `SelvedgeMethodFailing` five minutes later | An old series passed for a new one | The rule looks back over an hour |
| A stale mirror and a halted rollout were only in `status` | Only roles know of them | The gateway asks those roles when health or the metrics are read |
| A named token got an empty page that asked for ever | Only 401 was a refusal | 403 is too |
| With one catalog away, the page listed no dataset | It gave up after 5 s, and the gateway gives the others after 8 | It waits for that |
| Five sites in one region counted as one site | The figure took in regions | It does not |
| A bad `size` gave `line 3: "…"` | All between the outer quotes was hidden | Each value is hidden by itself |

The verdict itself can't carry mirrors and rollouts cheaply: staleness follows from a clock and no turn marks it, and the verdict must come with no quorum.

**Left.** The headline can say `unknown` for moments while slots move, and `/d/` gives a browser JSON if no catalog with a dataset answers.

**Cost.** A gateway whose health or metrics are read asks every mirror for its status, at most every 5 s and for a tenth of the time. Such a request waits for up to half a second.

**Tests:** `checks/users/test_alerts.py`, `test_page.py`, and `crates/selvedge/tests/program/secrets.rs`.
