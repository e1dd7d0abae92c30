# Telling a dead machine from a pause

One machine that lost power kept its roles for 4.8 s, because a process that pauses for 4 s is just as silent.
In `silent-owner.toml` that made the storm's p99 2.9 s. A paused process's kernel still acknowledges TCP, so that is what [the probes](../../../docs/detection.md#dead-or-paused) read.

## Choices

- **A standing patrol, not probes that callers ask for.** A role with no caller needs an owner too, and a link opened on demand proves nothing.
  Only the patrol was built. It costs each peer five wake-ups and five tiny packets a second, inside its site. The CPU that this takes on an idle live peer was not measured.
- **The witnesses are the patrol's neighbours, not the ward's.** The patrol has open links to those, which saves two round trips.
- **Four observers were too few.** With 30% of 60 peers cut from 45%, all four were sometimes on the wrong side, and the test of holes failed with 16 changes of generation.
  With twelve bystanders that ping the process, 120 such runs had no verdict.
- **Waiting 0.7 s for the third witness lost** (`3d24e46`). One lost testimony made a gap of 1.5 s. Two witnesses are now enough after 0.35 s.
- **The five minutes of grace belong to a process, not a peer.** If it comes back as a new incarnation, the verdict was right.

## The gain

Simulated, with the wait of 0.7 s. The five seeds ran at a tenth of the scenario's load.

| `silent-owner.toml` | Without an owner | Storm p99 | Calm p99 |
|---|---|---|---|
| Before, seed 1 | 4.79 s | 2,929 ms | 143 ms |
| Seed 1, before there were bystanders | 0.94 s | 144 ms | 143 ms |
| Seeds 1 to 5 | 0.89 to 1.11 s | 145 to 151 ms | 146 to 160 ms |
| The same on the ordinary network | 0.94 to 1.13 s, and once 1.51 s | 146 to 153 ms | 148 to 159 ms |
| Live: 48 peers in namespaces on a busy machine, ordinary network, one run | 1.20 s | 578 ms | 134 ms |

## The cost

One seed each, with 100 peers in 10 sites unless it says otherwise.

| Trouble | Needless failovers |
|---|---|
| 2% loss for an hour: between sites; on every path; or among 20 peers that are each a site | 0, 0, 0 |
| The last, with bursts of 0.3 s for 1% of the time | 0 |
| 10% loss on every path for ten minutes | 0 |
| 20 peers in turn cut off for 0.3 s; 0.5 s; 1, 2 or 4 s | 0; 1; all 20 |
| One of 30 peers cut off for 1 to 3 s, every 15 s for an hour | 12, which is one in five minutes |
| `hot-owner.toml` at ten times its load | None by probe, and two by silence |
| `pause-storm.toml` | No change of generation |

## A small site

A rehearsal on ten machines cut the power of one that carried a whole site of six, and its roles waited 5.2 s. Every monitor had died with its target, and the site was too small for a verdict of its own.
That is the commonest volunteer, and no scenario had one.

| Option | Verdict |
|---|---|
| Call a smaller site silent | Not built. A few peers may pause together by chance |
| Monitor a small site only from outside | Not built. Behind NAT, a lone machine's loss would go back to 5 s |
| **A second monitor outside** | Kept. It doubles the probes of such sites |

In `regressions/small-site-loses-power.toml` the time without an owner fell from 5.3 and 5.5 s (two seeds) to between 0.98 and 1.28 s (sixteen), and the storm p99 from about 4 s to between 122 and 608 ms.
An hour at 2% loss among ten sites of four changed no generation.

## On saturated hosts

In `regressions/housekeeping-outruns-a-host.toml`, 40% of the peers lose power on saturated hosts. It missed its 30 s for one view in 5 seeds of 32, and in 2 with probes off.
I guessed that the bystanders' handshakes were the cause, but it failed as often without them. The collapse came from searches for detours to a host that is merely slow:
it failed in none of 32 seeds when late answers began no search. Sparing peers that say they are overloaded did not help, and sparing links that had answered late left 2 failures.
[Sparing searches](slow-fabrics.md) mended it.

## The rules in detail

- So a peer in the same site sends one byte about every 0.2 s to each peer's port, on a bare connection. A peer at another site does so too if the site has fewer than eight peers up, or if the two share one of its several machines. If those go unacknowledged, three more peers probe, mostly from other sites. Any sign of life ends the case.

## Five seeds again

Simulated at `2bc2c8bc`, at full load, with seeds 1 to 5.

| Scenario | Plain network | Ordinary network |
|---|---|---|
| `silent-owner.toml`: without an owner | 0.87 to 1.04 s | 0.88 to 1.11 s, and 1.43 s with seed 5 |
| Its storm p99, over calm | 1.28 to 1.50, and 1.75 with seed 5 | 1.10 to 1.40, and 1.83 with seed 5 |
| `few-pauses.toml`: p99 of role reads, with no change of generation | 185 to 211 ms | 211 to 236 ms |
| `churn.toml`: without an owner, apart from forced waits | 1.1 to 1.3 s | 1.2 to 1.5 s |
| Its failed requests | 276, 998, 204, 406, 124 | 254, 1,011, 206, 405, 125 |
| `hot-crowd.toml`: p99 | 296 to 376 ms | 237 to 306 ms, and 496 ms with seed 3 |
| `hot-flood.toml`: failed, and changes of generation | 0, 0 | 0, 0 |
