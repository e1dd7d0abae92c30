# A check of the rules for late hosts

The rules for [near datagrams](near-datagrams.md) and for [returns and slow hosts](returns-and-slow-hosts.md) had been tried only by their authors.
These are single simulated runs of `9fab0737`, on seed 1. None lost data, gave a wrong answer or marked a running peer down. No cause was traced, and nothing was mended.

Each case adds to this scenario, whose hosts are about 55% busy after the first seconds.

```toml
name="a-calm"
duration="12s"
[fabric]
peers=160
sites=8
roles=160
slots=512
wan_rtt=["10ms","120ms"]
[load]
rate=1500
preload_chunks=500
chunk_sizes={"4KiB"=80,"64KiB"=20}
http="20%"
[sim]
cpu_cost_percent=600
couriers=4
stand_ins=true
[sim.host]
peers=5
cores=1
slowness_percent=[350,400]
packet_us=200
megabyte_us=30000
handshake_us=2000
```

| Case | Result, of 18,000 requests | Without `cpu_cost_percent` and `[sim.host]` |
|---|---|---|
| Nothing | None failed | |
| Two peers, and then the hottest owner, pause for 3.9 s | None failed, and no generation changed | |
| Two pairs of one site are cut for 8 s, one of them one way | None failed | |
| Site 0 is cut off for 9 s, and restarts meanwhile | Only its own failed. After the cut, others' p99 was 5 s until the load ended, 2 s later | |
| An ordinary network, with no UDP at site 1 | None failed. The p99 was about 4 s for three seconds | |
| The same with NAT at site 2 instead | None failed | |
| Both | 460 failed, or none without HTTP | None failed |
| Ten peers die for good, and 70% of the rest for 2 s | 11,682 failed, and a role waited 20 s | Five failed, and 1.7 s |
| An ordinary network, with 5 Mbit/s for site 1 | 1,130 failed, and one second's p99 was 21 s | **Liveness broke before the load** |

**The thin line.** On seeds 1 and 2, a peer behind it still lacked the newest view after 100 s, by which time there had been 43 and 54 views. `961e0598` passes seed 1, so this may be new. At 20 Mbit/s none failed.

**The mass restart.** Without HTTP the wait was 9.2 s, and 10.3 s at `961e0598`. With the ten gone the workloads' checks were excused, so these runs say nothing of effects that happen twice.

## Read, and not run

- A starting peer's hold ends by its own timer, whatever views do.
- The heap's `mincore` has room for any page of 4 KiB or more, and `MADV_COLLAPSE` changes no byte. Its `mi_option_set` runs while other threads allocate, and rests on that being a store of one word.

## Not tried

UDP blocked on one host or within a site, and paths that drop large packets, for which scenarios have no key. Shortages that flap, and caches' rings of three.

Two runs of `lanternway.toml` and one of 20,000 peers shared four cores with a build, and were stopped unfinished after 15 minutes. So the full size's replay is unchecked.

## A changed test

The cache's test of a start with many takedowns now counts the names that are looked at, and allows 20,000. A pass for each of its 5,000 takedowns looks at 100 million.
