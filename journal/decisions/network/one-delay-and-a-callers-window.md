# One delay, and a window at the caller

**The problem.** Nothing bounded the work in flight, and admission could not see where it queued: bodies waited 802 ms while it saw 8. On `bench/goodput.py`, `ef8cb30d` served 18% of role writes in time at 6,000 requests a second, and a site's loss left roles without an owner for 26 s.

All live figures here are single runs of the dev profile on a busy machine. They resolve only large differences.

## One delay

A frame's wait runs from the kernel's stamp to its handler, plus the age of the small frames in its link's outbox. Its lasting average goes out on every frame. It is an average because TCP stamps only the last packet of a read, so the least wait of a batch is always near nothing. The stamps are of the wall clock, so one that can't be true counts as no wait.

QUIC's controller now leaves out both hosts' waits. quinn caps and hides the acknowledgement's delay, so the receiver's wait travels in a spare byte of the parity header. A sender that runs late keeps its missed turns. quinn's own pacer allowed as few as ten packets each time that it ran, so it is off. What these gain by themselves on live peers was not measured.

## The window

It is what the fabric finishes in a round trip and 150 ms. These were tried in the simulator, on seed 1.

| Tried | Result |
|---|---|
| No window, at 8,000 a second on the rig's model | 3,746 timely a second, but 0% of chunk writes and 5% of role writes. Served p99 9.1 s |
| Open until the caller is late and behind | 2,393, and 29 to 30% of each kind. But closing took 1.1 s, by when a burst had collapsed a thin line for good |
| Always in force, slack until then (kept) | The thin line is free within a second of the burst's end |
| A target of 200 ms, then 130 | Timely 2,464 and 2,522, p99 1.7 and 0.67 s. Live peers batch better when late, so it is 150 |
| A write's whole time counts | By reasoning, a slow method would pass for overload. So it counts only as far as hosts' delays or quick answers bear it out |
| Those quick answers averaged evenly, and gathered calls exempt | One seed in four collapsed: near answers hid the lost far ones, and late owners send calls to gatherers |
| Chunks in a flow's queue never count | `saturated.toml` waited 32 s for owners, against 19. They count while hosts are busy |
| The peers' bar raised from 100 ms to 250, or 400 | No gain elsewhere, and `saturated.toml` waited 34 and 31 s. The bar stays as it was |

| Live | Timely a second | Served p99 | Refusals' p99 | Shares of the kinds |
|---|---|---|---|---|
| 3,000 offered | 3,000 | 0.41 s | None | 100% |
| 6,000 | 3,867 | 0.71 s | 0.10 s | 64 to 66% |
| 12,000 | 5,136 | 0.82 s | 0.10 s | 43% |
| 12,000, and the largest site lost | 3,521 | 0.94 s | 0.12 s | 32 to 34% |

The first three rows are of a draft with a target of 140 ms. In the last, every role had an owner within 4.0 s, and nobody was wrongly marked down. In both runs 99% were timely in the first second after the load fell. `saturated.toml` keeps every promise on seeds 1 to 10, with gaps of 11 to 20 s.

**What it costs.** Refusing every kind alike serves fewer requests than serving only the cheap ones did. `hot-role.toml` jumps from 100 to 22,000 writes a second, and its p99 rose from 108 to 353 ms while the window opens. `hot-flood.toml` refused 0.4%, where it had refused none.

## Chunks on full lines

A caller counted only the chunks in its own queues, and not those that waited at a cache or a spreading holder. It now counts all, once it has over 128 and stays behind. That replaced two rules, one for reads and one for writes. Calls are not refused for it, nor reads that the site can serve.

| Simulated, lines of 20 Mbit/s, once settled | Served p99 before | After |
|---|---|---|
| Reads, sites' lines | 7.2 s | 1.9 s, with 8% fewer served |
| Reads, clients' lines | 5.2 s | 3.1 s (live 3.0) |
| Writes | 40 s | 2.9 s; with trunks 4.4 (live 5.6) |

Holding 1.4 s worth served 2% more reads, at a p99 of 3.0 s against 2.1. The first 128 chunks still wait as long as the line needs, which was 17 s for the writes: until then the caller may be one that limits itself.

The limit first followed the transfers' mean time. On a later build the reads' p99 was then 2.2 to 3.5 s over twelve seeds, and above 3 s on five.
A wrong guess was that the limit lapsed between bursts: keeping it longer changed one seed, by 15 ms. It now also follows half the longest time. That gives 1.8 to 2.8 s, and refuses 11% of the requests, up from 9%.

A drawn seed showed that the limit outlived an outage by a second or two, and refused reads that would have taken a millisecond. A chunk is now surplus only while an earlier one has waited 200 ms.
With that, and writes that outlast a line's drops, eleven of the twelve seeds gave 1.8 to 2.8 s, and one 3.4 s.
Another drawn seed showed that an idle caller kept its limit until its next offer, however late that came. The limit now ends after a second with no offer.

**Still open.** Chunks of 8 KiB, offered at several times what lines of 8 Mbit/s carry, leave those lines full after the load has fallen. The cause was not traced.

## Delay that is no queue

- **Wandering.** A fall of the round trip, after a link has come down to its least window and while it sends no less, is not of its making, and is allowed for from then on. Storing 30 MiB under 80 ms of jitter took 53 to 140 s, and takes 31 on average, against 18 on a steady path.
- **A longer route.** Repair took a plateau for distance only if it was flat to 0.5 ms. It may now vary by a twelfth of its rise.

## A crowd fetched chunks twice

The first guess was that a full queue sent reads round the cache. Changing that changed nothing. A trace showed some 15 hedges in one instant, against homes that were late only with the crowd's own requests. A caller whose chunks wait for room now makes no hedge against a queue. On four seeds, the site's requests to other sites fell from 85–89 to 74–79, against 72–77 for one reader. The bytes still vary between seeds by more than that saves.
