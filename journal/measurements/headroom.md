# Headroom: 10,000 peers and a million roles

The question was what stops the design at two and a half times the main job. `scenarios/headroom.toml` keeps the main job's 37.5 requests a second for each peer, gives each 100 roles instead of 3, and cuts the power to the largest site, of 750 peers. Every figure is simulated, with seed 1. The runs of 10,000 peers with load, and of 100 and 1,000, are of 19548f8. The others are of a build just before it that gave the same trace in a comparison.

## Nothing in the protocols broke

| Peers | Roles | Longest role gap | Most generation changes | Slots moved | Failed | One view after | Calm p99 | Storm p99 |
|---|---|---|---|---|---|---|---|---|
| 100 | 10,000 | 734 ms | 2 | 0 | 0 | 398 ms | 143 ms | 146 ms |
| 1,000 | 100,000 | 725 ms | 2 | 0 | 0 | 172 ms | 141 ms | 144 ms |
| 4,000 | 400,000 | 748 ms | 2 | 0 | 0 | 656 ms | 153 ms | 148 ms |
| 10,000 | 1,000,000 | 769 ms | 2 | 0 | 0 | 1,190 ms | 195 ms | 171 ms |
| Limit | | 3,000 ms | 2 | 0 | 0 | 10,000 ms | | |

The gap hardly grows, because a failover is spread over all the holders that remain. An earlier run at 5,000 requests a second had 142,624 generation changes, which is 71,000 roles out and back, or 8 for each peer that stayed up.

We had meant to run only that light load. It passed too, but with a calm p99 of 403 ms, probably because its clients were still opening links: each sent 33 requests a second among 10,000 peers.

## What a peer costs

`python3 bench/growth.py [--idle] target/release/selvedge 100 1000 4000 10000` scales the scenario. Messages are those received, and CPU is what the simulator's model charges. Both are for one simulated second. Memory is the simulator's peak, divided by the peers.

| Idle, one role a peer | Messages, median | Most | CPU, median | Most | Memory |
|---|---|---|---|---|---|
| 100 | 21.2 | 55 | 0.23 ms | 0.6 ms | 1.56 MB |
| 1,000 | 5.6 | 118 | 0.07 ms | 1.0 ms | 0.39 MB |
| 4,000 | 5.4 | 231 | 0.07 ms | 2.0 ms | 0.14 MB |
| 10,000 | 5.3 | 420 | 0.07 ms | 3.9 ms | 0.09 MB |

| Loaded, 100 roles a peer | Messages, median | Most | CPU, median | Most | Memory |
|---|---|---|---|---|---|
| 100 | 113.5 | 214 | 2.46 ms | 5.9 ms | 4.72 MB |
| 1,000 | 86.9 | 750 | 1.81 ms | 15.3 ms | 2.36 MB |
| 4,000 | 65.9 | 1,575 | 1.48 ms | 35.1 ms | 1.89 MB |
| 10,000 | 62.0 | 3,412 | 1.44 ms | 76.4 ms | 1.89 MB |

An ordinary peer's cost does not grow. The loaded median falls, but that is no gain: it is a mean over the whole run, which lasts from 64 s to 93 s around 60 s of load, and skew leaves the median peer less in a larger fabric.

Two things grow. The busiest idle peer, which we take to be a relay, gets about 4√N messages a second. The busiest loaded peer gets 16 times as many for 100 times the peers, which fits the hottest role: it alone draws 3,300 requests a second at the largest size. That peer used 8% of a core over the run.

## What these runs can't show

- Simulated peers share their views, so the memory above leaves out what grows with the fabric. By the sizes of its types, a live peer's own view would take about 4 MB at 10,000 peers, and its index of a million declared roles 8 MB. Every peer builds that index by hashing every name. It should hold only the peer's own slots, and that is not done.
- The model charges for inputs, outputs and bytes. Applying a view, building that index and shaking hands take no CPU in it.
- It has no limit on open links, and each site has its own cores. Live, on one machine, 4,000 peers share 32.

## What broke was the simulator

With a million roles, a tenth of its work fell on one thread, led by the search for a role without an owner, which ran again at every glance. That search uses all threads now, with the other changes in `simulator.md`. The full run is 111 million messages in 93 simulated seconds. It took 115 s on a quiet 32-core machine, and 18.9 GB, so it is outside the real time and 16 GB that the main job keeps to.

## The rules in detail

As a disk fills:

1. It reports that it is full, fetches nothing, and soon refuses new chunks. Both kinds of compaction start earlier.
2. It refuses calls that make a role larger, once the roles could no longer be compacted. Compaction needs a little over twice their size. Calls that shrink a role go on.
3. It refuses other role records, and hands over its roles. At most 4 MiB is left, for seals and votes.

- Another program may take the reserve. So a running peer also holds 512 KiB in a file with no name, and gives it up when the
  disk has less than that free. A full fabric can then still decide views, admit peers and drain.
