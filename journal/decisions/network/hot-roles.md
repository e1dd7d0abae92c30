# A role hotter than its holders' machines

## The problem

On [1,000 one-core machines](../../measurements/many-machines.md#1000-machines-again), `list/0` got 2,500 requests a second from 317 clients. Each of its holders
drowned in turn and was marked silent, and the role had no owner for 53 s. The machines spent their time on packets, and the peers got 2 to 7% of a core.
[The bar](overload.md) could not help, for three reasons:

- A refusal costs the machine the same two packets as an answer.
- A drowned peer gets few frames out, so few callers hear of its bar.
- A caller lets 128 operations wait and gain priority. Each of these callers made 8 requests a second, so none was ever refused early.

## Making the simulator drown

The [host model](../tools/host-model.md) charged a packet to the batch that read it. An overloaded peer therefore kept its share of the core, and its larger
batches made it cheaper. With `queue_ms` (`e46daae`), a host pays for what arrives before any process runs, up to 95% of a core. A packet that would wait
longer is lost, and holds up its link until TCP sends it again. The costs were not fitted: `packet_us = 200` was taken from `hot-holders.toml`, and the first run failed.

| Main job on shared hosts | Failed | Longest time without an owner | One view after the return |
|---|---|---|---|
| Live, 1,000 machines | 6.8% | 57 s | 32 s |
| Old model | 0 | 1.2 s | |
| New model, cut to 35 s | 4.6% | 30 s | 53 s |
| The same, with gaps | 125 of 5.1 million | 3.7 s | 0.4 s |

That scenario has one client for each of 60 sites, and fewer callers are easier to space. `hot-owner.toml` has 300, and takes 10 s to run.

## Options

`d1879a9` has the variants, chosen by `X` in the environment. These are `hot-owner.toml` on seed 1, where the hot role gets 61% of the requests.

| Variant | `X` | Failed | Without an owner | p99 |
|---|---|---|---|---|
| Before, `e46daae` | | 58% | 18 s | |
| Callers alone: a silent peer gets one request now and then | 1 | 56% | 20 s | |
| That, with a bar steered by pings, and callers that refuse at once | 17 | 30% | 0 | 1.1 s, of the served |
| **Gaps: the peer names a time between each caller's packets** | 0 | 0 | 0 | 0.8 s |

The callers' own window did nothing by itself. Any answer ends it, and the whole backlog then follows as single packets. Shedding kept the owner, but served
about half of the role's requests, since each still cost its packets. A gap serves them all, because a packet with ten requests costs little more than one with one.
Its price is latency, on every role of that peer.

Each part was also taken out, here and in two harder cases. A run's first seconds are chaotic: with all parts, later commits gave a p99 of 1.2 to 1.3 s in the first
column, and 0 to 2% in the last.

| Without | `X` | As written | Three times the rate | Packets twice as dear |
|---|---|---|---|---|
| Nothing | 0 | 0 failed, p99 0.8 s | 0, 1.8 s | 1.7% failed |
| Trials for a silent peer | 2 | 0, 0.9 s | 50% failed | 61% |
| Replicating in batches | 8 | 0, 1.2 s | 0, 1.9 s | 14% |
| Pings, so that only the peer's own wait counts | 4 | 0, 1.2 s | 0, 2.4 s | 0 |

The case for the pings is the weakest. Without them the gap wore off until the machine tipped over again, and the p99 of one second rose from 0.4 to 1.5 s. A simulated peer sees
its own starvation exactly. A live one sees only the length of its last round, and nothing of a queue in a tunnel, so they stayed. They were not taken out live.

Not built:

| Option | Why not |
|---|---|
| A few peers of the owner's site gather the requests, and pass them on every 10 ms | It should cost tens of milliseconds where gaps cost hundreds, and work for any number of callers. But it needs peers with room to spare, which those machines hardly had, and gaps would still be needed where a site has none. It is the next thing to try. |
| One request for a caller's concurrent reads | At 8 requests a second a caller has few, and a read can't share a request that left before it began. A gap shares the packet, which is the cost. |
| Sparing a drowned peer its verdict | It keeps a role with an owner that can't serve. With gaps, no verdict came. |
| A slow start for the next owner | It finds its own gap. With the owner killed at 10 s, the role was back in 1.7 s and no request failed. |

## What went wrong on the way

- **A gap that only the peer announces comes too late.** A starved peer ran one batch a second. So silence holds callers back too, by the rule that already put a failed link on trial.
- **Sending a silent peer's requests in bundles did not do.** After 0.75 s each went round through a door of its own, as separate packets. Now they wait unsent.
- **Ranking witnesses by their gaps made the load swing** between the two replicas. A caller now keeps to the nearest.
- **A gap that wore off ever faster tipped the machine over** every ten seconds. Under a crowd it now halves in about 5 s at the fastest.
- **A bar was believed for 0.5 s, and answers came 0.8 s apart.** At twice the owner's capacity the role lost its owner (`750c5ba`). Holding the longest gap for as long as there was a bar served less, and was dropped.
- **Batches stalled a quiet role.** A record that was on the owner's disk before it was sent was never counted as there. The hot scenarios hid that, and 17 of 20,000 seeds failed once a rare branch made gaps without cause.

## Live

[39 machines](../../measurements/earlier-cluster-runs.md#a-hot-role) showed the failure and its cure. Two things differed from the model. The drowned machines sent under 60 packets a second again, which suggests a
queue that is deep rather than lossy; the clients' counters were not read. And these machines carried 2,500 requests a second, where those among 1,000 had not.

At that rate the old build coped at the edge, with a p99 of 372 ms, and gaps made it 459 ms. A delay of 20 ms is taken for overload, and we did not try a higher one.
The run on 1,000 machines was not repeated.
