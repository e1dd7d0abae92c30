# Earlier figures from one machine

These runs are of builds from before trunks, QUIC, the site cache, probe links, reads without an owner and deletion.
[Performance](../../docs/performance.md) has the present figures.

## The main job

The largest site loses power under full traffic, and comes back after 12 to 15 s. The live runs at full size,
and their method, are in [scale](earlier-cluster-runs.md#targets).

![The p99 of each second through the storm, on many machines](scale-latency.svg)

```sh
selvedge run scenarios/lanternway-small.toml --seed 1 --json   # 200 live peers, 15,000 requests a second
selvedge sim scenarios/lanternway.toml --seed 1 --json         # 4,000 simulated peers, 150,000 a second
```

The live runs are of commit `492f1f6`, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GB and one
virtual disk. The simulated ones are of `7d5a95e`. Each seed ran once, and [scenarios](../../docs/scenarios.md#the-report) defines each figure.

| | Live, 200 peers: seeds 1 to 3 | Simulated, 4,000 peers: seeds 1 to 5 |
|---|---|---|
| Every promise held | Yes | Yes |
| Calm p99, ms | 142.1, 140.4, 141.2 | 152.8, 152.0, 150.1, 149.3, 150.7 |
| Storm p99, ms | 145.2, 141.5, 142.5 | 148.9, 150.2, 149.5, 148.6, 148.2 |
| Failed requests | 0 of 600,000 in each | 0 of 9,000,000 in each |
| Acknowledged writes lost | 0 of about 80,000 in each | 0 of about 1,100,000 in each |
| Longest role gap, ms | 708, 725, 799 | 788, 707, 753, 727, 637 |
| Most generation changes for a role | 2 | 2 |
| Slots moved | 0 | 0 |
| One view after, ms | 79, 136, 59 | 669, 542, 459, 550, 595 |
| CPU of all peers, s | 245, 247, 251 | |
| Requests a peer core-second | 2,450, 2,430, 2,390 | |
| Memory | At most 27.8 MB a peer | 4.5 GB in all |
| Whole command, s | 51 to 53 | See [the simulator](earlier-simulations.md#speed) |

- The p99s leave out stranded requests, which come from a client whose own site is down: 2.3% of the live
  ones and 1.5% of the simulated. None of those failed either.
- Peers' CPU includes their background work and the delay that they add to imitate distance. Most of it is
  [the cost of waking](cost-of-waking.md). Simulated chunks are short stand-ins, charged at their full size.

## Requests per server core-second

`selvedge bench --duration 2s` ran three times at `492f1f6`, on the same machine. Each figure is a median, with the range.
**The rivals ran earlier, on another machine of that kind:** etcd 3.5, SeaweedFS 4.18 and nginx 1.31, three times each, SeaweedFS's
reads for 1 s. These machines' speed drifts by up to a third between runs, so smaller differences mean little.

| Requests a core-second | Native | HTTP | Rival | Native over rival | Aim |
|---|---|---|---|---|---|
| Role read | 178,000 (166,000–224,000) | 36,700 (29,500–38,600) | etcd: 15,800 (15,400–16,500) | 11.3x | 4x |
| Role update | 32,500 (31,800–36,800) | 16,900 (16,800–17,700) | etcd: 6,500 (6,400–7,010) | 5.0x | 4x |
| Chunk read, 4 KiB | 60,700 (60,400–66,500) | 36,400 (35,800–39,300) | SeaweedFS: 8,730 (8,590–8,920) | 6.9x | 4x |
| Chunk read, 64 KiB | 18,900 (18,300–19,200) | 16,000 (16,000–16,000) | SeaweedFS: 5,470 (5,130–5,600) | 3.4x | 2x |
| Chunk read, 1 MiB | 1,160 (1,130–1,210) | 1,130 (1,070–1,230) | nginx: 498 (488–609) | 2.3x | 0.9x |
| Chunk write, 4 KiB | 14,900 (14,700–15,800) | 8,920 (8,640–8,980) | SeaweedFS: 1,740 (1,730–1,890) | 8.6x | 4x |
| Chunk write, 64 KiB | 3,540 (3,220–3,810) | 2,830 (2,710–2,840) | SeaweedFS: 1,120 (1,070–1,230) | 3.2x | 2x |
| Chunk write, 1 MiB | 244 (230–253) | 198 (174–199) | SeaweedFS: 198 (197–201) | 1.2x | 1x |

| Case | Requests a second: native | HTTP | Rival | p99 in ms: native | HTTP | Rival |
|---|---|---|---|---|---|---|
| Role read | 535,000 (495,000–671,000) | 110,000 (87,600–116,000) | 115,000 (106,000–118,000) | 1.52 (1.4–1.55) | 7.64 (7.32–10.5) | 10.6 (9.94–11.3) |
| Role update | 115,000 (110,000–130,000) | 57,700 (57,400–60,600) | 45,200 (41,600–49,000) | 10.3 (9.24–12.9) | 14.7 (13.8–16.9) | 21 (18.1–23.1) |
| Chunk read, 4 KiB | 181,000 (180,000–198,000) | 109,000 (108,000–118,000) | 68,800 (67,400–70,300) | 0.69 (0.62–0.71) | 1.07 (0.96–1.1) | 7.99 (7.71–7.99) |
| Chunk read, 64 KiB | 55,600 (54,100–56,100) | 48,000 (47,900–48,200) | 43,000 (40,200–44,000) | 2.42 (2.23–2.48) | 2.3 (2.23–2.4) | 11 (10.4–11) |
| Chunk read, 1 MiB | 3,330 (3,300–3,420) | 3,340 (3,200–3,660) | 3,980 (3,870–4,870) | 43.3 (40.3–44.9) | 56.6 (47.5–59.7) | 26.4 (24.6–36.9) |
| Chunk write, 4 KiB | 37,900 (37,300–38,800) | 30,500 (29,700–30,800) | 12,400 (12,300–13,600) | 2.38 (2.33–2.44) | 3.23 (3.21–3.51) | 10.1 (9.25–10.2) |
| Chunk write, 64 KiB | 10,200 (8,950–10,300) | 9,220 (8,720–9,490) | 7,100 (7,070–8,020) | 9.45 (9.41–10.5) | 12.5 (11.2–13.9) | 13.3 (12.1–13.9) |
| Chunk write, 1 MiB | 776 (729–797) | 655 (597–665) | 820 (716–894) | 115 (107–118) | 182 (145–268) | 129 (128–198) |

| After `kill -9`, seconds | Native | HTTP | etcd | Aim |
|---|---|---|---|---|
| The first write | 0.072 (0.071–0.105) | 0.086 (0.070–0.111) | 1.21 (1.02–1.32) | 5x sooner |
| A write to each of its 3,986 roles | 0.177 (0.172–0.222) | 0.201 (0.169–0.433) | | |

- **1 MiB reads miss nginx's throughput and p99.** Each peer has one event loop, so three use three of the eight cores.
- **1 MiB writes are about 5% short of SeaweedFS's throughput,** and a fifth through HTTP, where the p99 is longer too. The shared disk appears to be the limit.
- The peers took all three cores for 4 KiB reads. Runs that load them unevenly have larger batches, and have reached 84,000 a core-second.
- In other runs on such a machine, nginx with TLS read 26,700 (25,900–30,600) files of 4 KiB a core-second and 212,000
  a second, and 5,330 (4,900–5,340) of 64 KiB and 42,600 a second. On a Xeon it did about three times better for each
  core, so these ratios may not carry over to other processors.
- SeaweedFS's 1 MiB reads, which are not encrypted, were not run.

### Method

```sh
selvedge bench                                  # every case, natively and through HTTP
selvedge bench native/chunk-read --runs 3 --json
selvedge bench --peers 8 native/chunk-read-1m   # more peers on the same cores
selvedge bench --program OTHER/selvedge         # peers of another build with the same wire format
```

- Three peers share 8 cores and one disk, and the load has 8 other cores. Each run has a new fabric.
- The loop is closed, with 512 role requests or 64 chunk requests in flight. A run is 0.7 s of warm-up
  and then `--duration` (4 s). Writes stop early at 2.5 GiB.
- CPU is the user and system time of all the peers. Kernel threads are left out, for the rivals too.
- Roles: 12,000 lists of 100-byte values, Zipf 0.9. An update appends a value, and a read gets the last.
- Chunks: reads are Zipf 0.99 over 4,096, 2,048 or 256 chunks in the page cache. Writes are new random bodies.
- Every answer is checked, and a wrong or failed one ends the run with exit code 1. Afterwards every
  list, and up to 16 chunks for each caller, are read back. `--json` gives the `copies` that were stored,
  which for 1 MiB writes has been 2.9 to 3.
- Links use TLS, and hash checks and fsync are on. The HTTP cases use plain HTTP to the gateways, as
  etcd and SeaweedFS do, and connections are spread over the peers.
- `failover` kills the peer that would propose the next view, then starts an update of one of its roles every 10 ms.

The rivals had the same cores, keys, sizes and checks, and `GOGC=400`. etcd's read is linearizable, and
its update is a transaction that compares an owner's revision. SeaweedFS's client writes and syncs all
three copies itself. nginx serves plain files over TLS, with no replication.

Loopback has no delay, which favours whatever waits for a quorum. A closed loop understates tail latency,
and runs this short leave out compaction. [The journal](requests-per-core.md) has the profiles.

## 4,000 peers on one machine

`selvedge up` and `selvedge run` can start Lanternway's whole fabric as 4,000 processes on one machine
with 32 cores and 128 GB. That is 125 peers to a core, and one disk for all of them. Roles fail over in
time there and pauses move none, but a site's restart slows requests by far more than the target allows.

The figures are from `7d5a95e`, on one virtual machine with 32 AMD EPYC cores whose memory had been touched
beforehand. Each column is one run. The load's clients share the machine, and open their 240,000 links before
the load begins. "Starved" is how long the machine's CPUs waited for its host's during the whole command.

### Starting and idling

```console
$ cargo build --release
$ bench/one_machine.py /tmp/fabric --settle 50 --idle 10
```

The script times `selvedge up --peers 4000 --sites 60 --roles 12000`, and then reads each peer's CPU
time and memory from `/proc`. Every role was owned after 20 s, against a target of 60. The seven runs of
`selvedge run` below took 20 to 24 s. Fellow holders open the rest of their links over the next 40 s.

| Idle, median | CPU a second | Private | Proportional | Resident |
|---|---|---|---|---|
| Target for an ordinary peer | 1.7 ms | | | 15 MB |
| An ordinary peer | 0.65 ms | 6.8 MB | 6.8 MB | **17.8 MB** |
| A relay that polls its group | 5.9 ms | 8.5 MB | 8.5 MB | 19.4 MB |
| The most of any other peer, relays that make proofs included | 5.5 ms | 12.3 MB | 12.3 MB | 23.3 MB |
| The first peer, which is a relay and proposes the first view | 6.0 ms | 11.9 MB | 11.9 MB | 22.7 MB |

The resident size misses its target. It counts 11 MB of the program and its libraries, which all peers
share. None of the figures counts the kernel's memory for sockets. The idle fabric keeps 11% of the
machine busy.

### The site restart

```console
$ bench/one_machine_run.py /tmp/restart --seed 1 --set rate=8000 preload_chunks=2000
```

The script runs `scenarios/lanternway.toml` with those keys changed. It prints each view's spread, and
the machine's CPU, disk and network use second by second. With `--perf` it records a profile too.

| 8,000 requests a second | Seed 1 | 2 | 3 | Limit |
|---|---|---|---|---|
| Load, and when the site fails | 60 s, 15 s | 40 s, 10 s | 40 s, 10 s | |
| Starved | 40 s | 11 s | 19 s | |
| Longest time that a role had no owner | 1.88 s | 1.60 s | 1.80 s | 3 s |
| Most generation changes for a role | 2 | 2 | 1 | 2 |
| Generation changes beyond the 910 failovers | 313 handbacks | 2 handbacks | 0 | Handbacks only |
| Slots moved | 0 | 0 | 0 | 0 |
| Views that admitted the site | 4 | 5 | 5 | |
| One view after | 0.7 s | 0.9 s | 1.2 s | 5 s |
| Its last peer was admitted after about | 2.4 s | 2.5 s | 3.5 s | |
| Failed requests, acknowledged writes lost | 0, 0 | 0, 0 | 0, 0 | |
| p99 before the fault | 143 ms | 150 ms | 145 ms | 260 ms |
| p99 in the 30 s after it | **5.6 s** | **550 ms** | **607 ms** | 1.5 times that |

The loss slows requests for 2 s, since 4,000 peers sync a vote and adopt a view at once. The return needs about 25,000
handshakes between peers, and slows requests for 4 to 6 s. **It leaves the machine no margin.** With seed 1 the overload fed
itself for 14 s before it cleared, and what kept it going was not found. An earlier design
[failed requests](one-machine.md#the-sites-return) on a slower host, and this one has not run there.

### The pause storm

```console
$ sudo bench/one_machine_run.py /tmp/pauses --scenario scenarios/pause-storm.toml --hogs 32 --punctual \
    --set preload_chunks=2000 duration='"32s"' until='"27s"'
```

Four times, 5 s apart, a fifth of the peers pause for 2 to 4 s. `--hogs` runs that many busy processes beside them, at
the same priority. `--punctual` lets the runner go first. Without it the runner has stretched a pause to 4.6 s, which is
[long enough for a verdict](../../docs/detection.md#why-a-peer-is-down).

| Requests a second, busy processes | 15,000, 32 | 15,000, 16 | 8,000, 32 |
|---|---|---|---|
| Machine busy | 98 to 100% | 86 to 90% | 95 to 100% |
| Starved | 27 s | 22 s | 13 s |
| Views, generation changes | 0, 0 | 0, 0 | 0, 0 |
| Failed requests | 0 of 480,000 | 0 of 480,000 | 0 of 256,000 |
| Acknowledged writes lost | 0 | 0 | 0 |
| Longest time that a role had no acting owner | 4.0 s | 4.0 s | 4.0 s |
| p99 of the worst kind, before the storm | 4.7 s | 2.3 s | 176 ms |
| The same in the storm | 3.8 s | 4.3 s | 3.0 s |

A paused owner keeps its roles, so their calls wait until it resumes. At 15,000 a second, the file's own rate, the busy
processes overload the machine before any pause. On a slower host, a build near `53644c6` made no view at that rate
either, but failed 27,000 of the requests.

### The highest rate

```console
$ bench/one_machine_run.py /tmp/rate --no-faults --phases 6s=18000 14s=21000 22s=24000 \
    --set rate=15000 preload_chunks=2000 duration='"29s"'
```

| Requests a second | 15,000 for 6 s | 18,000 for 8 s | 21,000 for 8 s | 24,000 for 7 s |
|---|---|---|---|---|
| p99 of the worst kind, second by second | 0.2 to 1.8 s | 180 to 370 ms | 170 to 340 ms | 150 to 240 ms |
| Machine busy | 78 to 83% | 77 to 81% | 75 to 81% | 74 to 80% |
| Disk writes a second | 14,000 | 17,000 | 20,000 | 23,000 |

**24,000 a second stayed within 260 ms** for those 7 s, and no request failed. The run was starved for 184 s, and its first
seconds overlap the founding's last links, so the lower rates read worse. At `f568e06`, 30,000 a second overloaded the
machine. CPU and disk ran out together there, and were not told apart. Nearly every frame wakes a process whose caches are cold.

What broke on the way is in [the journal](one-machine.md).

## A peer with a million chunks

80 TB in three copies on 4,000 peers is 60 GB and about a million chunks a peer. Such a peer serves again about a second after
`kill -9`. With ten million chunks it takes five to eight.

**Stored:** a million chunks of 4 KiB (4.1 GB), and ten million of 256 bytes (3.1 GB). **Extrapolated:** 60 GB, and
anything larger. A start reads 38 bytes of index file for each chunk and scans at most a segment or two, so larger bodies
should add only files to open: about 950 for 60 GB, where these had 62 and 611.

The figures are from `4da13f3`, on a 32-core Xeon virtual machine with ext4 on a virtual disk. Other work kept its load
average at about 50, so the times are on the slow side.

### Restarting

```sh
cargo build --release --bin selvedge --example measure
bench/full_peer.py /tmp/full --count 1000000 --size 4096
target/release/examples/measure reopen /tmp/full/hosts/h/data/h-0 --count 1000000 --size 4096
```

The script fills the only peer of a fabric. It then starts the peer, reads and writes a chunk over HTTP, and kills it, eight
times. `measure reopen` opens the chunk store alone, and ran three times.

| | A million | Ten million | Target |
|---|---|---|---|
| From the start to a read and a write, five times | 0.50 to 1.2 s | **4.6 to 8.1 s** | 2 s for a million |
| The same with its files out of the page cache, three times | 0.36 to 0.89 s | **4.7 to 5.5 s** | |

The store takes 53 resident bytes a chunk with a million chunks and 50 with three million, against a limit of 64. That is by `measure reopen` in the dev profile,
with `MIMALLOC_ALLOW_THP=0` as peers have it.

The time grows with the number of chunks, so 2 s is enough for three or four million. A member of a larger fabric also waits for
[the view that admits it](../../crates/core/membership/README.md#pace).

### Catching up

```sh
cp -r /tmp/full/hosts/h/data/h-0{,.copy}
target/release/examples/measure catch-up /tmp/full/hosts/h/data/h-0
```

Two holders of 49 slots run in one process on real files, and one has missed some chunks. Bytes are all messages both ways,
without the chunks' bodies. CPU is both ends together, with fetching and syncing. Each row ran once.

| Missed | Of a million: round trips to learn the names | Bytes | CPU | Of ten million: round trips | Bytes | CPU |
|---|---|---|---|---|---|---|
| 0 | 1 | 1.3 kB | 0.9 ms | 1 | 1.3 kB | 3.1 ms |
| 1 | 4 | 2.7 kB | 11 ms | 5 | 3.2 kB | 8.3 ms |
| 10 | 4 | 15 kB | 6.9 ms | 5 | 18 kB | 13 ms |
| 100 | 4 | 117 kB | 24 ms | 5 | 150 kB | 47 ms |
| 1,000 | 4 | 875 kB | 139 ms | 5 | 1.2 MB | 230 ms |
| 10,000 | 7 | 5.8 MB | 410 ms | 11 | 8.7 MB | 1.0 s |
| 100,000 | 52 | 32 MB | 1.7 s | 49 | 57 MB | 4.0 s |

The cost follows what was missed, at about a kilobyte a chunk. The journal has the designs of
[the store](../decisions/disks/chunk-store.md) and of [the comparison](../decisions/placement/levelling-chunks.md).
