# Gathering a hot role's callers

The trigger and the choice of gatherers described here have been [replaced](hot-roles-by-rate.md).

## The problem

[Gaps](hot-roles.md) kept a hot role's owner, at up to 0.8 s a request, and not at all when 25,000 requests a second came at once.
Trunks did not help. Their ends pass each frame on as it comes, so the owner pays for as many packets. They also hid the crowd: an owner counted the few ends
of its site as its callers, and published no gap. It now counts the frames' origins.

## The design

A caller gives a hot role's requests to a gatherer in its own site. The gatherers together send a holder 800 packets a second, whatever the load.

| Option | Outcome |
|---|---|
| **Gatherers in the callers' sites** | Kept. A request goes no further than before, and equal reads are merged before they cross. |
| In the owner's site | Not built. A read would take a second wide-area trip for its witness, and a small site has no machine to spare. |
| Always, above some rate | Not built. Fast machines would pay the batch's wait for nothing, on the roles that set the p99. |

Simulated, seed 1. "Gaps" is `76b743c`.

| Scenario | Gaps: failed | p99 of the median second | Gatherers: failed | p99 of the median second |
|---|---|---|---|---|
| `hot-owner.toml`, 2,500 a second | 0 | 0.49 s | 0 | 0.33 s |
| `hot-crowd.toml`, 10,000 | 8% | 0.46 s | 0 | 0.25 s |
| `hot-flood.toml`, 25,000 | 55%, and two generation changes | 10 s | 0 | 0.33 s |

Over five seeds `hot-crowd.toml` has a p99 of 232 to 298 ms, and its other roles 139 to 178 ms. The last is seed 5, which has 153 ms in calm.
On the ordinary network, seed 1 has 263 ms, and the flood fails nothing.

## What went wrong on the way

- **The first gatherer only batched,** and 64% of the flood failed. Callers took a waiting gatherer for dead and sent their calls again, and the owner's bar refused them.
  A gatherer now says that it is waiting, joins a repeated call to the first, slows down while the owner is silent, and keeps calls in a window that the bar shrinks.
- **Callers left before the owner had a gap,** were told that they were not needed, came back, and drowned it every 2.3 s. An owner now keeps the least gap while gatherers are busy.
- **A window of 8,192 calls** left 0.4% of the flood to fail, since some gatherers have three times the mean load. It is now twice that.
- **A cold start looks like a drowning owner,** and cost two seconds of batches. A caller now leaves 0.3 s after a gatherer says that it is not needed.

## What is left

The flood's first three seconds go to handshakes and to what callers sent before they knew. On a slightly earlier base its writes took over ten seconds to catch up, and up to 0.24% failed. The router's slow start came in between, but that cause was not isolated. Gatherers have not run on real machines.

## The rules in detail

- Equal reads in a batch share one query.
  A role has up to 64 gatherers, so the packets that its holders get don't grow with its callers.
- Calls wait at the gatherer while the owner is behind, and are refused after 4 s. Callers pass over a silent gatherer, and go direct again when the load ends.
  Messages between roles, and arguments over 4 KiB, are never gathered. `counters.gathered` counts what a peer has taken.
