# Routing: ranking, hedging and learning of views

## The problem

A caller must get round a dead site or a paused peer long before a view says anything. The fabric
waits about 1.5 s for a site and 5 s for a peer, and for a pause it rightly never acts. Yet a router
sits idle in each of 4,000 peers, so it can't have heartbeats or timers of its own.

## What was built

The router keeps one round trip for each site, and for each peer that it has used, the time at which
that peer's oldest answer is due. A peer is silent while that time is past. A site is silent while two
of its peers are and none has answered since. Both are computed when a holder is ranked, and a peer
that is passed over gets a ping, so nothing runs while there is no work.

A read is hedged after the site's round trip plus an eighth, plus a slack of at least 8 ms that follows
the mean and deviation of all recent answers. Under load the slack grows, but too slowly, so hedges against
a queue are also [rationed](overload.md).

## What each part is worth

All figures are simulated, on seed 1, with one part switched off at a time.

**A fifth of the peers pause for 2 to 4 s, every 5 s.** `pause-storm.toml` cut to 400 peers, 20 sites,
6,000 requests a second and 40 s. Before the first pause, each second's p99 of chunk reads was 96 to 110 ms.
No variant failed a request.

| Variant | Chunk read p50 | p99, whole run | p99, worst of the first 24 seconds |
|---|---|---|---|
| Next holder after a fixed 1 s | 35 ms | 1,205 ms | 2,251 ms |
| Hedged, with no memory of silence | 34 ms | 208 ms | 321 ms |
| **Hedged, and silent peers passed over** | 38 ms | 184 ms | 315 ms |

The p99.9 stays at 1.4 s in both hedged variants, which fits the reads whose three holders are all paused.
Role requests wait for a paused owner by design, and their p99 is 3.1 s.

**A site of 15 in 200 peers loses power.** `lanternway-small.toml`.

| Variant | Chunk read p99 in the second of the loss | `storm_p99_ms` |
|---|---|---|
| No memory of silence | 117 ms | 144.5 |
| Silent peers only | 110 ms | 144.5 |
| **Silent peers and sites** | 106 ms | 144.7 |

The guess was that knowing a whole site to be silent would carry the main number. It does not move it.
A hedge already bounds a read at two round trips, the view comes within a second, and the main number
is set by role writes. The rule stays because it is a few lines and helps the worst second, where it
should count for more with a site of 300, whose peers would otherwise be found silent one by one.

**Cold links.** This was not in the plan. At 4,000 peers and a tenth of the full load, the calm p99 was
301 ms, and only the first request on each link could explain it: it costs three round trips. The
router now ranks a peer that it has never heard from at three round trips, and pings it to open the link.
With 1,000 peers, 20 sites, 1,500 requests a second and 20 s:

| Variant | Chunk read p99 | Chunk write p99 | Role read p99 | Role write p99 |
|---|---|---|---|---|
| By site alone | 239 ms | 324 ms | 350 ms | 358 ms |
| Open links first | 112 ms | 268 ms | 332 ms | 393 ms |

That variant also hid cold replicas from the owner, so fewer replies were handed over by a replica
(2,157 against 2,610) and writes got slower. That part was taken out again. A role request has no choice
of owner, so a lightly loaded client of a large fabric still paid for handshakes at its p99, until it
got [doors](reaching-peers.md).

**Hot chunks.** A sketch of 256 cells finds chunks with over about 2% of a caller's reads, and those are
read through a few peers of the caller's own site. 200 peers, 64 KiB chunks, 8 s:

| Zipf exponent | Variant | Chunk read p50 | p99 | Between sites |
|---|---|---|---|---|
| 1.4 | Holders only | 31.7 ms | 95.5 ms | 10.46 GB |
| 1.4 | **Through caches** | 0.4 ms | 94.5 ms | 8.14 GB |

On `lanternway-small.toml`, with its exponent of 0.9, caches change little: p50 32.0 to 29.7 ms.

**Learning of views.** Every answer carries its sender's version, which looked like enough. It is not:
a caller whose view gives a slot no quorum sends nothing, so that it can still say "certainly not done",
and so it hears nothing. Without any other source, clients that had fetched the founding view, in which
everyone is down, could not finish the preload. A busy client therefore keeps one request for the
next view parked at a peer of its own site, and renews it at other peers while anything is overdue.

## Refused or unknown

An operation keeps one bit for each request that could have changed something, and a refusal clears
that request's bit. It ends as refused only with no bit set. A count would not do, because a resend's
refusal says nothing about an earlier request that is still running. A refused connection clears no bit
either: the process may have died after it took the request.

`file::persist` starts up to three operations for one chunk, and used to report the last one's outcome. An unknown write
followed by a refusal thus ended as certainly not done. It now stays unknown.

## Answers from an old view

Two answers came from a view alone, with nothing to show that it was current. A reading found both, and each failed as a test first.

| Answer | Fault | Fix |
|---|---|---|
| No such kind | The call ends at once, so the client stays idle and never asks for a view. A kind deployed later stayed unknown to it for ever. | The client asks for a view after each such outcome. That first call still fails. |
| Ordered | A peer that had missed an order found its reversal already met, and said so. Nothing was done. | An order names the caller's view, or that of its last order if newer, and a peer behind it refuses. |

The peer refuses at once, since an order that it kept could be carried out after its own reversal. `declare-lost` is exempt,
because it must work while views are stuck. Orders from different callers can still meet an old view.

## Cost

`cargo run --release -p selvedge-router --example routing`, one run on a busy 32-core machine. It
includes encoding each request and the peer's decoding of it, with bodies of 4 bytes.

| Peers | Chunk read | Chunk write | Role call | Role read |
|---|---|---|---|---|
| 3 | 0.8 µs | 1.5 µs | 0.8 µs | 1.5 µs |
| 4,000 | 1.2 µs | 2.4 µs | 1.3 µs | 2.2 µs |

## The rules in detail

- A request is retried for 10 s, or while its chunk is moving. It then ends as refused if it certainly did nothing, and otherwise as unknown. A caller with 131,072 requests or 1 GiB unfinished refuses more at once.
