# Idle peers of a full machine seemed prompt

Three simulated tests had almost no margin, and flipped on any change to the core. Each had a cause of its own. All figures are simulated.

## A saturated machine

[The rule for a robbed host](a-robbed-host-refused-its-own-requests.md) lets a caller ignore lateness that is its own host's, if the peers that answer are prompt. On one full machine that held, although the peers were as starved as the caller.
**Their delay counted only how long frames waited to be read.** A peer that gets few frames is idle when each comes, and then waits for a processor before its answer leaves. So callers took the machine's queue for a distance, and kept it long.

The delay now counts how long the last batch waited to leave. And the path layer and the router's pings spare late hosts from 32 members on, where they had two thresholds, 32 and 128.

| The test's scenario | Seeds | Longest without an owner: mean; worst, s | Answered within 1 s, of 24,300 |
|---|---|---|---|
| `8eb16274` | 12 | 15.2; 23 | 7,383 |
| Without the rule for a robbed host | 12 | 13.7; 16 | 8,125 |
| The wait to leave counted | 12 | 14.0; 23 | 10,719 |
| One threshold | 12 | 13.8; 17 | 8,952 |
| Both of those, which is the mend | 24 | **13.5; 17** | **11,852** |

No seed is under 12 s. That much is the detector's: with 20 requests a second in place of 500, `8eb16274` took 15 to 20 s.

**A wrong guess.** A fifth of the frames after the crash are suspicions. Having fewer peers check on a broken link changed no trace, since starved peers already don't.

## Thin lines

A caller's chunks are held to a second's worth after two slow seconds. On a line that is offered five times its speed, those two seconds leave a backlog of five to eight, and the test allows eight. Behind a line that the view lists as thin, a caller past its limit is now held after one.

| 16 seeds | p99 in the 3 s after the flood: median; worst, ms | In the last 2 s, worst | Served in time during the flood |
|---|---|---|---|
| Before | 1,360; 2,529 | 243 | 8,477 |
| After | 347; 1,208 | 133 | 10,189 |

The same for all callers refused 423 requests on hosts that had a quarter to spare and paused for 0.7 s, so it stays with thin lines.

## Links that were opened for two seconds

`requests_within_a_site_…` allows 1,600 more dials under load, and had 1,535. Nearly all that took a trunk did so in the two seconds after the founding, in which keys spread and no datagram goes. Shortcuts opened 900 links then, which nothing used later.
A link is now opened at the sixth frame and not the fourth, since a handshake costs about a dozen frames and a shortcut saves two.

| | Dials beyond an idle fabric's 10,906 | Packets a request (limit 5.8) | Direct bodies a request (limit 0.8) |
|---|---|---|---|
| Before | 1,535 | 5.62 | 0.83 |
| No shortcuts at all | 627 | 5.79 | 0.84 |
| **At the sixth frame** | 993 | 5.64 | 0.83 |
| None while keys spread, and those get 1 s in place of 2 | -471 | 5.51 | 0.90 |

The last is the best, but moved two other tests that rest on one schedule past their limits: 3.31 frames a chunk read for 3.3, and a download of 2.5 s for 2.

## A fourth: lines at twice their speed

`chunks_wait_under_3_s_…` failed with 3,274 ms on one seed, though twelve seeds' mean had hardly moved, from 2,230 to 2,320. The hold steered the slowest chunk of a second to 2 s, which left little room.
It now steers it to 1.5 s. The mean is 2,110 ms and the worst 2,727, and 1.8% fewer requests are served during the flood.

## One threshold was too few

With one threshold, a single late packet also made a process of a 48-peer fabric count all hosts as busy, and so send more bodies as datagrams, with parity. On busy hosts that cost 3.5% more packets, and `hosts_with_a_quarter_to_spare_…` found them 84% busy where it allows 82.
That one judgement is back at 128 members. Eight seeds are 74 to 81% busy, and were 74 to 84.
