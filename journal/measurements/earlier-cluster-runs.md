# Earlier runs on many machines

These runs are of builds from before trunks, QUIC, the site cache, probe links, reads without an owner and deletion.
[Performance](../../docs/performance.md) has the present figures.

Lanternway's main job has run live: 4,000 peers, 12,000 roles and 150,000 requests a second, through a site's real loss of power.
**On 255 three-core machines no request failed, and it met every target but that for CPU. On 1,000 one-core machines it lost no write
and gave no wrong answer, but missed the other targets,** because the most popular keys needed more than one such machine could serve.
The fix for that works on [39 machines](#a-hot-role) and in the simulator. **The run on 1,000 machines has not been repeated.**

Every figure is from a single run, on a network with 60,000-byte packets and BBR; [ordinary ones](#ordinary-packets) make large chunks slower.
[One machine](earlier-figures.md#4000-peers-on-one-machine) has its own page.

## Targets

The scenario is `lanternway.toml`, scaled to 37.5 requests a second and three roles for each peer.
Site 0 loses power at 15 s, and returns 12 to 15 s later.

| | Target | 12 machines | 104 machines | 255 machines | 1,000 machines |
|---|---|---|---|---|---|
| Cores of each | | 1 | 1 | 3 | 1 |
| Peers, sites | | 40, 4 | 400, 8 | 4,000, 60 | 4,000, 60 |
| Share of the peers in site 0 | | 25% | 12.5% | 7.5% | 7.5% |
| Requests a second | | 1,500 | 15,000 | 150,000 | 150,000 |
| Commit | | `7d5a95e` | `af64c70` | `46cbf15` | `56a546a` |
| Violations | None | None | None | None | **Liveness and convergence** |
| Acknowledged writes lost | None | 0 of 10,925 | 0 of 110,193 | 0 of 1,098,642 | 0 of 1,047,085 |
| Failed requests | | 0 | 0 | 0 of 9 million | 6.8% |
| Longest time without an owner | 3 s | 1.00 s | 0.71 s | 1.09 s | **57 s** |
| p99, calm and storm | 1.5 times | 124 and 134 ms | 128 and 136 ms | 145 and 144 ms | **Over 1% failed in both** |
| One view after the return | 10 s | 0.27 s | 0.77 s | 1.8 s | **32 s** |
| Requests served for each core-second of the peers | | 3,740 | 3,270 | 2,050 | 1,540 |
| The same, against 12 machines at that commit | 70% | | | **64%** of 3,180 | **69%** of 2,210 |

Misses are in bold. The figures for CPU vary by more than those two misses: four earlier sets of 12 machines gave 2,010 to 3,180, and another 255 gave 3,040 at `1c64b31`.
A second run at `7d5a95e` gave 3,540. The 3,180 is from `46cbf15`. `56a546a` also had a faster TLS record layer, which has since been removed.

On the same 12 machines, `1c64b31` and `8faf223` took turns, with four runs each of 30 s on a fresh fabric without faults. `1c64b31` gave 2,700 to 2,990 (mean 2,820),
and `8faf223` gave 2,690 to 2,810 (mean 2,750). That difference of 3% is within the spread, and is too small to explain the fall from 3,040 to 2,050 on 255 machines.
A cost that shows only among thousands of peers is not ruled out.

![The p99 of each second, at each size](scale-latency.svg)

`bench/plot_latency.py` draws this from the reports. Its 12 machines are an earlier run than the table's.

## Other faults

None of these runs gave a wrong answer or lost an acknowledged write. Failed requests leave out the
[stranded](../../docs/scenarios.md#the-report). The 4,000 peers ran `pause-storm.toml` and `minority.toml` as written, at 15,000 requests a second.

| Machines | Commit | Fault | Acknowledged | Failed | Longest time without an owner |
|---|---|---|---|---|---|
| 12 | `7d5a95e` | A site loses power, and stays away | 10,925 | 0 | 0.95 s |
| 12 | `7d5a95e` | One machine loses power for 10 s | 10,925 | 0 | 5.4 s |
| 12 | `7d5a95e` | Every peer's machine loses power for 10 s, in two runs | 10,609 and 10,623 | 0 | 2.5 s in both |
| 104 | `af64c70` | Every peer's machine loses power for 10 s | 81,686 | 0.04% | 4.2 s |
| 255 | `1c64b31` | A fifth of the peers pause for 2 to 4 s, every 5 s | 184,121 | 0 | 4.0 s, with no change of generation |
| 255 | `46cbf15` | 20 sites are cut off for 45 s, and the proposer is killed | 159,748 | 2.6% | 3.09 s |
| 1,000 | `56a546a` | The pauses | 176,986 | 0 | [Not known](#on-1000-machines) |
| 1,000 | `56a546a` | The cut | 157,551 | 2.8% | Not known |

Several of these are over the 3 s set for a site's loss. A lone machine that falls silent is [waited for](../../docs/detection.md) for about 5 s, in case it
has only paused. With a third of the sites cut off, many slots have no quorum on the majority's side, and their requests fail.

In the three runs with a loss of 10 s, a 13th machine also ran the [outside check](../../checks/outside/README.md)'s HTTP load and judges, and read its own 10,827 acknowledged writes back.
Only `answers` objected, to 28 requests that got no answer. The 13 whose times were kept had been sent to a machine at most 0.3 s before it lost power.

## A rising rate

On 255 machines at `1c64b31`, each rate ran for 8 s. At the last, the machines and their tunnels were saturated. No write was lost, and no peer was marked down.

| Requests a second | 150,000 | 225,000 | 300,000 | 375,000 | 450,000 | 600,000 |
|---|---|---|---|---|---|---|
| Role requests' p99 in the worst second | 157 ms | 202 ms | 207 ms | 411 ms | 485 ms | 1.7 s |
| Requests served for each core-second of the peers | 2,780 | 3,300 | 3,600 | 4,040 | 4,450 | 5,140 |

103 of the run's 18.3 million requests failed: 35 that were due at 450,000, and 68 at 600,000.

## On 1,000 machines

682 machines ran five to seven peers each, 317 ran a client each, and one gathered the records. Every peer was ready 10.3 s after the first started.
In the site's loss, every client left its record and every acknowledged write was read back.

- **Hot keys saturated their holders' machines.** Before the fault, 37 of the 682 had no idle time. Among them were the holders of the most popular
  roles and chunks. A peer got under a tenth of such a core, and the tunnel, the kernel and the host took most of the rest.
- **The hottest roles lost their owners.** `list/0` got 2,500 requests a second. It went 53 s without an owner, and `list/3` 57 s, while single peers
  were marked silent and came back. It appears that each holder drowned as its turn came. Three roles made 99% of a sample of the failed role reads.
  That build refused a request only after the machine had paid to receive it, and had no [gaps](../../docs/overload.md#crowds).
- **418,000 chunk reads failed,** nearly all refused as overloaded, and most for 4 KiB chunks. Reads now turn to [caches](../../docs/overload.md) sooner, which has not been run on these machines.
- **The network had holes, and they were not the cause.** Pings between the machines lost 0.2% before any peer ran, and 1.2% under load. The provider listed
  6 to 78 machines with missing links, and they were not replaced. At 15,000 requests a second, with the same holes and a fifth of the peers pausing, no request failed.
- **It already broke at 75,000 requests a second,** the lowest step of the rising rate: `list/0` lost its owner there. With 300,000 offered, it still served about 250,000 a second, and lost no write.

In the pause storm and the cut, the peers' events of 2 and 5 machines were gathered too late, and in the cut 2 clients never started.
So those reports flag liveness, convergence and missing evidence, and their times without an owner mean nothing.

## A hot role

15 one-core machines ran 30 peers, and 24 ran 312 clients, in three sites 40 to 100 ms apart. Of 90 roles, one got 61% of the requests, and 26% of those were writes.
Each run had a fresh fabric and 25 s of load, at its full rate from the first moment. "Before" is `57a53e3`, and "with gaps" is the change of `82a49dd` on top of `53644c6`.
No run gave a wrong answer or lost an acknowledged write.

| Requests a second to the role | Build | Failed, of all requests | Longest time without an owner | p99 of role requests | p99 of the other roles |
|---|---|---|---|---|---|
| 2,500 | Before | 0 | 0 | 372 ms | 182 ms |
| | With gaps | 0 | 0 | 459 ms | 293 ms |
| 5,000 | Before, two runs | 21%\*, 38% | 0.2 s\*, 12.3 s | | 3.9 s\*, 1.4 s |
| | With gaps | 0 | 0 | 787 ms | 361 ms |
| 5,000, beside 2,000 for 4 KiB chunks | Before | 27% | 5.5 s | | 3.2 s |
| | With gaps | 0 | 0 | 876 ms | 381 ms |
| 10,000 | Before | 48%\* | 16.7 s\* | | 3.0 s\* |
| | With gaps | 0 | 0 | 1.1 s | 425 ms |
| 15,000 | With gaps | 0 | 0 | 2.3 s | 627 ms |

\* On another set of 39 such machines.

With gaps, no peer was marked down and no role moved. After the first five seconds, each second's p99 of role reads was 0.4 to 0.9 s. In the run with chunks, their reads had a p99 of 83 ms, against 293 ms before.
At 2,500 a second, which the owner's machine could just carry, gaps cost latency and gained nothing.

One 4 KiB chunk that drew 11,000 of 18,000 reads a second failed none, with a p99 of 39 ms before and 47 ms with gaps. Both builds have the earlier turn to caches.
A chunk that swamps its holders with under 2% of the reads, as on 1,000 machines, takes far more than 30 peers, and has only been simulated.

## Ordinary packets

400 peers ran on 24 one-core machines with 1,500-byte packets, at `4e170b5`. The load was 1,500 requests a second, so that each link of a client was used as seldom as among 4,000 peers.

| p99 | Chunk reads | Chunk writes | Role reads | Role writes |
|---|---|---|---|---|
| BBR | 186 ms | 412 ms | 123 ms | 132 ms |
| BBR and `initcwnd 200` | 97 ms | 149 ms | 125 ms | 136 ms |

## Method

The machines were virtual, with AMD EPYC cores, 4 GB a core and BBR. Tunnels joined them and ran on the same cores, so the network was slower
and costlier than a real one, and processors differed in speed by up to a factor of 2. Sites lay in five regions with round trips of 12 to 120 ms between them,
or in four for 40 peers. Within a region the round trip was about 1 ms. Each machine pinged the others in turn, apart from Selvedge. Up to 255 machines, no ping
was lost under load before a fault, at 150,000 requests a second or less.

The counts of 12, 104 and 255 leave out the machine that gathered the records. The commands were `init --scenario`, `host --records`, `load`, `faults` and `report`, as in [across hosts](../../docs/scenarios.md#across-hosts), with
`--clock-error 50ms --fault-lag 300ms`. Before `7d5a95e`, release builds had no link-time optimisation, and the fault runs of one commit and size followed each other on one fabric.
At `7d5a95e`, each run had a fresh fabric, no pings were sent, and a file written without a sync was gone after each loss of power.
CPU is that of the peers' processes from second 2 to 14, background work included.

| Fault | How it was made |
|---|---|
| Power loss | The peers were stopped with SIGSTOP, and the machine cut off. Then the provider killed them and dropped the disk's unsynced writes. On 1,000 machines the site came back about 6 s late. |
| Cut | Each machine routed the other side's addresses to nowhere, by its own clock. |
| Pause, kill | SIGSTOP and SIGCONT; SIGKILL. |
