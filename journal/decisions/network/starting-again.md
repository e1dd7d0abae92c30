# Starting again after a silence

**The problem.** After a blackout or a healed cut, callers swamped hosts that were not ready, took the delay for a lasting overload, and refused new requests. [On 280 machines](../../measurements/recovery-on-280-machines.md) that cost 24 to 46 failing seconds. An independent study of those machines found it, and tried the first prototypes.

Figures here are single simulated runs on seed 1, unless they say otherwise. *The blackout* has 248 peers on 62 hosts of one core, and 9,300 requests a second. All lose power at 8 s, and start between 16 and 20 s. A second *fails* if over 1% of some kind that is due in it does. *Failed* counts the stranded too, of which about 60,000 can't be served by any rule.

## The rule

A caller sends only as answers come, the newest first.

- **One budget, earned by answers.** Repeats, requests to silent sites and all requests of an operation over a second old draw on it. It held 256 and gained 200 a second, for each of a host's five callers, where the whole host makes 150 requests. Now it holds 64 and gains 20, [if the fabric has over 128 peers](../../bugs/network/hopeless-calls-took-every-retry.md). A prompt success earns half a request, and a late one loses half of what it took.
- **Nothing polls.** An operation that may not ask waits in one ordered set, for the budget or for a word from its peer. Only the newest of a peer's waiters has a timer for the next trial.
- **A cold window after silence.** What it has no room for within a second joins the backlog, so the lobby never looks like an overload.
- **Pings have a budget** of ten a second in a large fabric.

It replaces the backlog's turns, `LOOK_AGAIN_PER_OPERATION`, the quarter-second reminder of operations that want a view, and the slower pings of a starting gateway. A returning gateway now starts by the same function. `Lobby::forgive` stays, since a site's loss makes no silence for the other sites' callers.

## What each part gains

These added one part after another to `09df9cfb`.

| With | Failing seconds after the last start | Failed, thousands | Longest request, s |
|---|---|---|---|
| Nothing | 17 | 144 | 12 |
| No polling | 18 or more | 163 | 17 |
| And the budget | 14 | 128 | 12 |
| And the cold window | 15 | 108 | 11 |
| And 64 in place of 256, with late successes losing half | 13 | 92 | 10 |
| And a recovery of 15 s, with 50 ms as the mark of a prompt answer | 9 | 89 | 10 |

From that last row, one part at a time was taken out.

| Without | Failing seconds | Failed, thousands |
|---|---|---|
| The new budget | 18 or more | 167 |
| The cold window | 12 | 124 |
| The move from the lobby to the backlog | 9 | 106 |
| The loss for a late success | 15 | 86 |
| The budget for requests to silent peers | 10 | 91 |

Later parts, each on the build before it. [The rule for silent sites](silent-sites.md) came in between the first and the second.

| Part | Gain |
|---|---|
| Two pings a second | 280 hosts get their load at once: the worst p99 falls from 2.7 to 0.9 s. Three slow hosts of 62: 3,136 failures become 448. Their surge: 2,053 become none |
| Requests that a starting peer must refuse count as trials, and hold no place | 99,000 failed become 96,000 |
| One silent peer needs no budget once its site answers | A heal's 7 failing seconds become none |
| Retries make no role hot | After a heal, 183 words of heat for each host and second become 12 |
| Reads of the cache need the budget too, and a recovery refuses nothing early | 11 failing seconds become 6 |
| Hedges wait 0.75 s longer in a recovery | 5 failing seconds become 4, and 88,800 failed 85,400 |

No polling does not help by itself, since the polling had held the backlog back. It takes a waiting client from 74% of a simulated core to 4%, and live from 2.8 cores to 0.75 for 17 clients.

## What failed, and wrong guesses

- **A larger window for a caller whose own host is late.** A slow machine's client had all of the main job's failures, and its records showed it serving 660 requests in one second and 40 in another. In the window's own model, a floor of 256 ended every refusal. In the simulator the deeper queue set off more hedges and pings, and a surge's 2,053 failures became 4,227. A floor of 64 lost too, 814 against 448. It is `bd332102`, and `fdd6f2bb` took it back. The pings were the cause.
- **A read's first visit to its cache asked no budget,** though it was charged. One view let 135 reads of each client out at once, and their debt then silenced that client for 10 s. Printing each client's operations by what they waited for showed it; totals had hidden it through three rounds of tuning. A debt now stops at the budget's size.
- **Any silent peer counted as lost.** With few pings, a third of all peers stayed so after a heal, and new requests for them queued among the trials.
- **Spending the whole budget at each silence** left none for trials, since they may use only half and the silence was renewed sooner than that half came back.
- **One share for all requests.** A holder that kept refusing used it up, and reads lost their places in a moving queue. Two existing tests showed it. Repeats and trials now leave half.
- **Stuck reads took every trial** of a peer that was alive, since polling had been what sent the pings. An existing test showed it. The newest waiter now makes the trial, and in a small fabric a ping goes with it.
- **Newest first for every pass** swapped a program's first two calls. Up to 64 operations keep their order.
- **Ending refusals whenever peers come back** was replaced by the recovery, which covers the callers that needed it.
- **Two pings a second** left callers that ask few roles with unmeasured sites. Beside a hot crowd the other roles' p99 was 186 ms on two seeds, and 153 and 159 ms with ten. Once a ping was one datagram, ten cost the cold start and the slow hosts nothing.
- A ping's prompt answer earning the next: the cold start's worst p99 was 1.3 s, not 0.9.
- **A recovery that lasts while peers keep starting,** up to 45 s, is `580868ae`. On 280 machines it moved the weakest machines' refusals from second 42 to 46. It broke the promise that refusals begin within 15 s more, so it was taken back. The runs of `458b6cf9` have it.
- **The move to the backlog in a single site's return** made that slower. In `site-returns.toml`, seeds 1 to 3 had a storm p99 of 1,653, 1,244 and 1,649 ms and five failures, against 1,422, 801 and 1,194 ms and none before. Its test showed it, after passing by chance for an hour. Without the move they have 1,346, 703 and 1,313 ms, so only a silence brings it about.
- **A recovery refused no chunk,** which let [a flood on a full line](../../bugs/network/a-recovery-queued-a-flood.md) queue without end.
- Counting every new client as recovering left the slow hosts 129 failures, not 448. But a new client's flood would then be refused 15 s late, so it was not kept.
- Charging two or four times as much while hosts are late, earning nothing from peers that no view lists, and keeping gateways shut for 10 s all changed little. Returning nothing for a late success failed 101,000, not 89,000.

## The price

- A backlog is served late, in up to 10 s, and its oldest fail in place of new requests.
- A caller of a large fabric that has heard nothing for 1.5 s, while a site is silent, refuses a flood 15 s later.
- In a recovery, a read whose holder has died waits 0.75 s longer.
- With few pings, a caller learns more slowly that a silent peer is back, and reads from a farther holder meanwhile.

## One deadline

A chunk got its time in any moving queue back, so in a recovery reads took 14 s, and 22 s with some of the trials above. Now a wait for busy hosts counts, in a fabric of over 128 peers. The worst p99 of the blackout is 10.5 s, and what passes 10 s is a body that has itself moved.

A wait for a full line is still free, and so is a write's minute of silence on one. A download keeps 128 parts in flight, and on a line of 1 Mbit/s the last of them waits for minutes. A deadline that only its own progress renews would fail it, which the promise that such a program is only slowed down forbids. Ending that needs files to size their windows by the line first.

**Tests.** `crates/core/router/tests/routing/recovery.rs`, `retries_make_no_role_hot` and `refusals_pause_for_15_s_while_peers_are_starting`. The first replaces the test of the backlog's turns.
