# Failure detection: a site in 0.3 s, a pause never

## The problem

The main number is request p99 in the 30 s after the largest site goes silent, and requests for that
site's roles wait until there is a verdict. But peers also pause for up to 4 s, and a verdict on a
pause costs generations. No one timeout serves both. The starting design also allowed eight observers a peer,
which at one beat a second is 16 of the roughly 20 messages a second that an idle peer can afford.

All figures are in modelled time, from real `Watch` machines on the network of
`crates/core/detector/tests/detector/fabric.rs`: round trips of 10 to 120 ms between sites, two more to open
a link, clocks 1% off. "Busy" adds up to 50 ms to every frame. To repeat them:
`cargo test -p selvedge-watch -- --ignored --nocapture`.

## What was chosen

| Evidence | Who sees it | Verdict when |
|---|---|---|
| The port refuses | Four neighbours, and two peers of its own group that keep a link to it | Two of them have redialled |
| One peer is silent | Four neighbours, with a beat every 750 ms | Two have heard nothing for 5.1 s |
| A site is silent | Four sentries in other sites, each pinging one member every 100 ms | Two had no answer from a panel of 16, while a majority of the fabric did answer |

Peers pause one by one and a site dies all at once, so a site needs no long timeout, only enough
peers that they can't all be paused by chance. The remaining doubt is about the accuser, which may be
cut off, deaf or overloaded. A fresh proof of majority contact, asked for once the panel has missed
its challenge, settles all three: more than half of the fabric answered later than the panel was asked.

| Time to the last verdict, median / most | 200 peers, 100 seeds | 4,000 peers, 10 seeds |
|---|---|---|
| One peer killed | 18 / 113 ms | 19 / 35 ms |
| One peer silent | 4,842 / 5,152 ms | 4,967 / 5,132 ms |
| The largest site silent | 322 / 436 ms | 316 / 358 ms |
| The same, busy | 707 / 883 ms | 723 / 815 ms |
| A third of the sites cut off | 420 / 1,300 ms | 1,225 / 1,389 ms |

Two minutes with 20% of the peers paused, and two with 30%, gave no verdict at either size.

## The options, with their numbers

**How long a challenged site may stay silent** (200 peers, 20 seeds). No setting gave a false verdict
in 30 s during which 40% or 70% of the peers kept stalling for 50 to 300 ms.

| Patience | 0 | 50 ms | **150 ms** | 500 ms | 1,500 ms, as designed |
|---|---|---|---|---|---|
| Verdict, median | 314 ms | 291 ms | **313 ms** | 666 ms | 1,674 ms |
| Verdict, most | 469 ms | 469 ms | **414 ms** | 763 ms | 1,756 ms |

The guess was that less patience would trade false verdicts for speed. It bought neither. Below
150 ms the proof is what the sentry waits for, and a proof that misses its deadline earns the site a
second challenge. The price of this speed is that a whole site which drops off the network for a third
of a second gets a verdict too, and has to come back.

**How small a site may be** (240 peers, 20 one-minute storms with 20% paused).

| Peers a site | 2 | 3 | 4 | 6 | **8** |
|---|---|---|---|---|---|
| Storms with a false verdict | 20 | 20 | 13 | 1 | **0** |

So a site with fewer than eight peers up has no sentries, and its loss takes 5 s like any one peer's.

**How long one peer may be silent past its beat** (200 peers, 20 storms, up to 200 ms added to frames).

| Limit | 3,800 ms | 4,000 ms | **4,350 ms** |
|---|---|---|---|
| Storms with a false verdict | 20 | 7 | **0** |

## What failed

One-way and partial cuts were the hard part. A peer that is marked down while it runs asks to come
back, so any verdict that it can't foresee becomes a loop. With one site cut from 40% of the other
peers, the first version still made 31 views in the 30 s after it should have settled.

1. One accuser and a judge that agrees make a verdict, so that a dead peer with one live neighbour is
   still found. The accused saw only one neighbour missing, and returned. Now a peer that is marked
   down twice in a minute must hear all its neighbours first. That left 19 views.
2. Peers that were down went on accusing, and the accused did not know that they were its neighbours.
   Now only up peers accuse. That left 10.
3. Judges kept their suspicions for ever and passed them to each other, and two neighbours that could
   not reach each other would go down together, stop being neighbours, and return together. Now a
   second opinion is given three times at most, and a relapsed peer waits a random time. That left none.
4. A peer that hears but is not heard could ask to return on a proof from before the cut. Now it
   needs one begun after it learned of the verdict.

Waiting for neighbours had a price that only a live run of 4,000 peers showed. When a cut of a third of the sites healed,
the 1,254 peers had a majority again within 1 s, and took 4.7 s to come back. Each view gave those who were left new
neighbours to dial. Dropping the wait after every first verdict made more churn behind half-connected relays, and failed
that test. Dropping it only after a verdict on the whole site did not. Simulated, seed 1, 99% are then back
1.4 s after the heal, against 3.0 s.

A beat means "I have lately heard you", and a peer that has not sends a ping, which is no sign of life.
That is all that catches a peer which is heard but does not hear.

## In the whole system

Simulated at commit `d14f698`, seeds 1 to 5, with no violation in any run:

| Scenario | Longest time that a role had no owner | Other |
|---|---|---|
| `lanternway.toml` at a tenth of its request rate and preload | 644 to 786 ms | At most 2 generation changes a role, no slot moved |
| `crashes.toml` | 334 to 393 ms | No failed request |
| `pause-storm.toml` | The pauses themselves | No view, generation change or failed request |
| `minority.toml` | 3.1 to 3.2 s | One view within 0.6 s of the heal |

A few commits earlier, roles were back 5.35 to 5.50 s after the silent loss of one of 200 peers (five
seeds). One live pause storm, with 200 peer processes on 32 cores that other work kept at a load
average of 85 to 160, made no view either.

## The rules in detail

- A peer reports others only while it reaches a majority. It waits a few seconds longer when its own machine is overloaded, as in Lifeguard, or when much of a large fabric has just started.
