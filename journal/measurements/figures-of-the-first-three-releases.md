# Figures of the first three releases

The manual of `ef8cb30d` gave these. Those of live peers were measured on `020da4d` or before it, and "the last release" below is `020da4d`. Older ones are [from one machine](earlier-figures.md), [from clusters](earlier-cluster-runs.md) and [simulated](earlier-simulations.md).

## The main job

```sh
selvedge run scenarios/ordinary-internet.toml --seed 1 --json
```

400 live peers in eight sites run on one machine, with default settings. Real packets cross [a network](../../docs/scenarios.md#the-network)
that delays them, loses 0.5% each way, and gives each site a line of 1 Gbit/s. The largest site loses power under load, and returns.

The main figure is the *storm p99*: that of the worst kind of request in the 30 s after the loss. The load is open loop, and a failed
request counts as 10 s. Requests from the dead site's own clients are counted apart. Every answer is checked, and every acknowledged write is read back.

Each seed ran once, alone on 32 AMD EPYC cores.

| Seed | Calm p99 | Storm p99 | p99 of 1 MiB chunks | Failed | Longest without an owner | Between sites |
|---|---|---|---|---|---|---|
| 1 | 133 ms | **156 ms** | 189 ms | 0 of 86,744 | 0.93 s | 1.6 GB |
| 2 | 133 ms | **143 ms** | 262 ms | 0 of 86,744 | 0.91 s | 1.5 GB |
| 3 | 132 ms | **175 ms** | 198 ms | 0 of 86,743 | 0.93 s | 1.5 GB |

The run needs about seven cores, and many more when the site returns. On eight cores the storm p99 was 281 ms, 337 ms and 14 s.
[The journal](../decisions/network/crossing-between-sites.md) has those runs, other networks and a rival.

### Other networks

Here the same 400 peers ran through `host`, `load` and `report`, with a network namespace for each site and a relay between them. These are storm p99s with seeds 1 to 3. No request failed.

| Network | Storm p99 | p99 of 1 MiB chunks |
|---|---|---|
| Ordinary | 143, 140, 164 ms | 237 to 263 ms |
| Ordinary, and clients open no link beforehand | 136, 163, 164 ms | 182 to 280 ms |
| No loss | 135, 133, 144 ms | 177 to 232 ms |
| Lines of 100 Mbit/s, with 0.1% loss | 425, 406, 433 ms | 729 to 826 ms |

## At full size

`scenarios/lanternway.toml` is 4,000 peers in 60 sites, with 12,000 roles and 150,000 requests a second. It runs on many machines as in [across hosts](../../docs/scenarios.md#across-hosts).
**These runs are of an earlier build, which overloaded both of the clusters below.** No run gave a wrong answer or lost an acknowledged write.

Each row is one run. Sites lay in eight regions, 12 to 120 ms apart; those of one region were about 2 ms apart, without loss. A fifth of the load went through HTTP gateways, and each cluster's first run had cold caches and links.
A loss of power froze the peers, cut the machine off, and dropped its unsynced writes. The machines were virtual, their tunnels ran on the same cores, and processors differed by up to a factor of 2.

**255 machines of three cores** had 1,500-byte packets, Cubic and 0.5% loss each way. Chunks were a quarter of the scenario's sizes: at full size each machine would carry about 500 Mbit/s each way,
and in a plain TCP test a fifth of such machines carried about that or less. At the full rate the median machine was 82% busy.

| Fault | Requests a second | Storm p99 | Failed | Longest without an owner | One view |
|---|---|---|---|---|---|
| The largest site loses power | 150,000 | **5.6 s** | 0.4% | 12 s | 0.4 s |
| One machine loses power | 150,000 | 472 ms | 7 of 6 million | 2.5 s | 0.3 s |
| A site restarts every 3 s | 50,000 | 224 ms | 0 of 9 million | 1.6 s | 0.3 s |

On faster machines, 61% busy, a still earlier build lost the site with a storm p99 of 273 ms and one failure. On these machines it collapsed. [The journal](full-size-on-an-ordinary-internet.md) has both.

**1,000 machines of one core** had 60,000-byte packets, BBR, no loss and full chunks. The first two runs saturated them from the start, and broke the promises of one view and of an owner within 30 s.

| Fault | Requests a second | Storm p99 | Failed | Longest without an owner | One view |
|---|---|---|---|---|---|
| The largest site loses power | 150,000 | **49 s** | **61%** | 80 s | Over 30 s |
| The same | 75,000 | 10 s | 9% | 79 s | Over 30 s |
| A fifth of the peers keep pausing | 15,000 | 3.5 s | 0 | 4.0 s | It never changed |
| A third of the sites are cut off | 15,000 | 10 s | 3.5%, as slots lose their quorum | 8.9 s | 10 s |

## Requests per core

```sh
selvedge bench                                  # every case, natively and through HTTP
selvedge bench native/chunk-read --runs 3 --json
```

These are requests for each core-second of the peers: the median and range of three runs with `--duration 1s`, on 32 AMD EPYC cores.
The rivals [ran earlier](earlier-figures.md), on another such machine.

| Native case | Selvedge | Rival |
|---|---|---|
| Role read | 160,000 (137,000 to 163,000) | etcd: 15,800 |
| Role update | 32,000 (30,300 to 32,600) | etcd: 6,500 |
| Chunk read, 4 KiB | 65,600 (57,900 to 74,700) | SeaweedFS: 8,730 |
| Chunk read, 64 KiB | 17,200 (16,300 to 17,200) | SeaweedFS: 5,470 |
| Chunk read, 1 MiB | 1,110 (1,100 to 1,150) | nginx with TLS: 498 |
| Chunk write, 4 KiB | 12,100 (11,700 to 12,200) | SeaweedFS: 1,740 |
| Chunk write, 64 KiB | 2,660 (2,620 to 2,800) | SeaweedFS: 1,120 |
| Chunk write, 1 MiB | 226 (221 to 239) | SeaweedFS: 198 |

**The main job is far dearer,** since lightly loaded peers wake for each hop of a trunk or a cache. `selvedge run scenarios/lanternway-small.toml` serves
1,257, 1,283 and 1,329 requests a core-second with seeds 1 to 3. In return, trunks and caches [halve the bytes between sites](cost-of-forwarding.md#after-the-second-round).

- Three peers share 8 cores and one disk, and the load has 8 other cores. Each run has a new fabric.
- The loop is closed, with 512 role requests or 64 chunk requests in flight, for 0.7 s of warm-up and then `--duration` (4 s). Writes stop at 2.5 GiB.
- CPU is the user and system time of all the peers, without kernel threads.
- Roles are 12,000 lists of 100-byte values, Zipf 0.9. Chunk reads are Zipf 0.99 over chunks in the page cache, and writes are new random bodies.
- TLS between peers, hash checks and fsync are on. The HTTP cases use plain HTTP. Every answer is checked.
- `failover` kills the peer that would propose the next view, then starts an update of one of its roles every 10 ms.

Loopback has no delay, which favours whatever waits for a quorum. A closed loop understates tail latency, and runs this short leave out compaction.

## Simulated faults

From here on, each figure is one run of `selvedge sim scenarios/FILE --json` with seed 1. The simulator's costs are [estimates](../../docs/simulator.md#what-is-modelled), so its capacities are not those of real peers.
No run gave a wrong answer or lost an acknowledged write. Latencies are of the worst kind of request. Runs of 1,000 peers or more, and those of the site's cache, are of the last release.

| File | Peers | Fault | Calm p99 | Storm p99 | Longest without an owner | Failed |
|---|---|---|---|---|---|---|
| `lanternway.toml` | 4,000 | The largest site loses power | 144 ms | 155 ms | 0.75 s | 0 |
| `lanternway-ordinary-hosts.toml` | 4,000 | The same on three-core hosts, with 0.5% loss and quarter chunks | 183 ms | 202 ms | 1.2 s | 0 |
| `lanternway-shared-hosts.toml` | 4,000 | The same on one-core hosts, with full chunks and no loss | 918 ms, from cold | 243 ms | 1.3 s; [3.2 s with seed 2](../decisions/network/starved-hosts.md#what-changed) | 0 |
| `churn.toml` | 1,000 | Crashes and losses of power overlap | 142 ms | 143 ms | 1.1 s, and 25 s that [safety demands](../../docs/safety.md#a-disk-may-forget) | 276 of 4.5 million |
| `crashes.toml` | 1,000 | Peers are killed in turn | 142 ms | 141 ms | 0.39 s | 0 |
| `silent-owner.toml` | 1,000 | The busiest owner loses power | 143 ms | 193 ms | 0.87 s | 0 |
| `rolling-restart.toml` | 24 | Every peer restarts in order | 125 ms | 139 ms | 0.28 s | 0 |
| `repair.toml` | 120 | 15 are lost, and 23,446 slots move | 138 ms | 136 ms | 0.67 s | 0 |
| `partial-cuts.toml` | 400 | Groups lose a quarter of their links | 144 ms | 159 ms | 0 | 0 |
| `behind-nat.toml` | 400 | A site loses power; three are behind NAT, one without UDP | 286 ms | 516 ms | 0.99 s | 0 |
| `few-pauses.toml` | 1,000 | One peer in fifty is paused | 142 ms | 1.6 s | 4.0 s | 0 |
| `pause-busy.toml` | 60 | A fifth pause, under heavy load | 207 ms | 3.6 s | 3.9 s | 0 |

Calls wait for a paused owner, and reads don't: in `few-pauses.toml`, role reads have a p99 of 211 ms.

## Simulated skew and overload

| File | Load | Result |
|---|---|---|
| `hot-chunk.toml` | One chunk draws a third of 30,000 reads a second | p99 58 ms |
| `hot-role.toml` | 20,000 updates a second to one role, 100 ms from its other holders | p99 107 ms |
| `hot-crowd.toml` | 10,000 requests a second to one role, from 60 callers | p99 323 ms, and 145 ms for other roles |
| `hot-flood.toml` | 25,000 a second from 300 callers, 15 times the packets that its hosts can take | p99 1.9 s, and nothing fails |
| `overload.toml` | 28,000 requests a second, twice what the processors carry | About 13,000 served, with a p99 of 3.6 s |
| `overload-disks.toml` | 11,000 reads a second, twice what the disks carry | About 5,600 served, with a p99 of 4.7 s. The median refusal takes 1.0 s |
| `overload-line.toml` | Twice the bytes that each client's line carries | 95% of each line carries useful bytes. Role reads have a p99 of 0.3 s, and served chunks **5.0 s**. Most refusals are immediate |

No request failed in the first four, and no role changed its owner in any.

## The site's cache

"Without" adds `cache_kib = 0` under `[sim]`.

| File | Figure | Without | With |
|---|---|---|---|
| `lanternway.toml` | Between sites during the load | | 189 GB |
| `lanternway-small.toml` | Between sites during the load | 24.0 GB | 11.1 GB |
| | Chunk reads, p50 and p99 | 33 and 97 ms | 0.4 and 91 ms |
| `thin-lines.toml` | Storm p99 on lines of 100 Mbit/s | 789 ms | 390 ms |

## Capacity

When the first disk fills, chunks take this share of the sum of the sizes:

| Fabric | Share | Command |
|---|---|---|
| 4,000 peers of 10 to 200 GB in four mixes, computed from the real placement | 90 to 96% | `cargo test -p selvedge-view --test views sizes -- --nocapture` |
| 8 live peers of 64 to 1,280 MiB, at the first failed write | 91 to 92% | `bench/fill.py selvedge 64 128 256 400 640 900 1100 1280` |

A peer of under 2 GiB keeps up to an eighth back, and one with few chunks fills unevenly, so fabrics of such peers can be full sooner.
