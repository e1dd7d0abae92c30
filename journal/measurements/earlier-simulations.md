# Earlier simulated figures

Each figure is of the build that it names, or of the one that brought the mechanism in.
[Performance](../../docs/performance.md) has the present figures.

## Shared hosts against live runs

`shared-hosts.toml` and `shared-hosts-blackout.toml` mirror 400 peers on [104 one-core machines](earlier-cluster-runs.md). Their costs were fitted to a live run of an older product, and not touched for the present one. Simulated figures are of two or three seeds, and live ones of a single run.

| | Older: default model | Fitted, `d70f502` | Live, `4662271` | Present: simulated, `0d88313` | Live, `af64c70` |
|---|---|---|---|---|---|
| Site loss: calm p99 | 141 ms | 130 to 152 ms | 192 ms | 127 to 145 ms | 128 ms |
| Storm p99 | 157 ms | 317 to 367 ms | 406 ms | 146 to 160 ms | 136 ms |
| Without an owner | 0.78 s | 1.5 to 1.7 s | 1.5 s | 0.83 to 0.94 s | 0.71 s |
| Full power cut: without an owner | 1.7 s | 31 to 35 s | 16.8 s | 4.3 to 5.7 s | 4.2 s |
| Failed requests | | 96,000 to 101,000 | 31,000 | 82 to 1,303 | 194 |

`lanternway-shared-hosts.toml`, as it was then, mirrors [1,000 machines](earlier-cluster-runs.md#on-1000-machines), with dearer packets and `queue_ms`. Those two were not fitted. It has 60 clients where the live run had 317, which makes [gaps](../../docs/overload.md#crowds) work better. These are seed 1, cut to 35 s of load.

| | Live, `56a546a` | Simulated, `e46daae` | Simulated with gaps, `82a49dd`; not run live |
|---|---|---|---|
| Failed requests | 6.8% | 4.6% | 125 of 5.1 million |
| Without an owner | 57 s | 30 s | 3.7 s |
| One view after the return | 32 s | 53 s | 0.4 s |
| p99, calm and storm | Over 1% failed | Over 1% failed | 731 and 411 ms |

`one-machine.toml` mirrors [4,000 peers on 32 cores](earlier-figures.md#4000-peers-on-one-machine). At `4da13f3`, seeds 1 to 3 give a storm p99 of 0.74 to 0.94 s, against 0.55 to 5.6 s live, and 2.6 to 3.0 s without an owner, a second more than live. Its costs were chosen to fit, and it has [ranked two designs the wrong way round](one-machine.md#the-sites-return). [The journal](../decisions/tools/host-model.md) has the fitting.

## The standard scenarios

`selvedge sim scenarios/NAME.toml --seed N` for seeds 1 to 5, at `7d5a95e`. No run broke a promise or lost an acknowledged write. [Performance](../../docs/performance.md) has `lanternway.toml`.

| Scenario | Longest time without an owner | Failed requests | One view after the last fault | Also |
|---|---|---|---|---|
| `crashes` | 0.37 to 0.49 s | 0 | 0.26 to 0.44 s | |
| `pause-storm` | 4.0 s, the pause itself | 0 | At once | No generation changes |
| `minority` | 2.0 to 3.1 s | 27,000 to 39,000 | 0.18 to 0.30 s | A slot with two holders in the minority has no quorum during the cut |
| `growth` | 0.43 to 0.50 s | 0 | 0.5 to 5.4 s | The fullest peer is within 1.15 times its share, and at most twice the minimum moves |
| `site-lost` | 0.64 to 0.79 s | 0 | At once | The same |
| `rolling-restart` | 0.25 to 0.29 s | 0 | 1 ms | No slot moves |

## Fresh seeds

`selvedge sweep --seeds A..B` on ranges of 100,000 that had never been run. Each took 8 to 10 minutes on a shared 32-core Xeon.

| First seed | Commit | Failed |
|---|---|---|
| 30,000,000 | `8a4d874`, one fix earlier | 0 |
| 30,100,000 | `7d5a95e` | 0 |
| 30,200,000 | `7d5a95e` | 0 |

These are all the ranges run on those commits. Of 575,000 fresh seeds on the commits just before, four failed, and [their causes](../reviews/simulator-bugs.md#found-by-following-near-misses) are mended.

**One kind of seed still fails:** over 60 peers on shared hosts that are saturated can miss the time limits for recovery and for one view. `selvedge sim --drawn 24885546` is one: 287 peers, 12 to a core, are all drained and undrained at once, and have one view after about 35 s. Runs [picked for that kind](../decisions/views/slow-fabrics.md#what-is-left) suggest about one seed in a million. None gave a wrong answer or lost a write.

## Speed

A large run gives each site a thread, and a site with a sixteenth of the peers and at least 128 three. Threads wait for each other by spinning, so on a busy machine a smaller `--threads` wastes less.

`selvedge sim scenarios/lanternway.toml`, in release builds on a 32-core AMD EPYC virtual machine, alternately. "Starved" is how long its CPUs waited for the host's. The run is 38.3 million messages in 80 simulated seconds, and at `baseline` 40.6 million in 97.

| Round | `baseline` | Starved | 2a9c30f | Starved | Messages a second | CPU | Memory | madsim's messages a second |
|---|---|---|---|---|---|---|---|---|
| 1 | 104 s | 17 s | stopped after over 100 s | 924 s | | | | 133,000 |
| 2 | stopped after 125 s | 519 s | 96 s | 665 s | 399,000 | 1,545 s | 5.3 GB | 116,000 |
| 3 | 84 s | 3 s | 32 s | 5 s | 1,190,000 | 823 s | 5.1 GB | 144,000 |

At 19548f8, whose threads sleep between windows, on such a machine that was not starved, once each:

| Command | Simulated | Messages | Wall | Messages a second | CPU | Memory |
|---|---|---|---|---|---|---|
| `selvedge sim scenarios/lanternway.toml` | 80 s | 38.4 million | 38.5 s | 997,000 | 527 s | 4.8 GB |
| The same with 8 s of load, `--threads 1` | 33 s | 8.4 million | 44 s | 191,000 | 44 s | 1.4 GB |
| `selvedge sim scenarios/headroom.toml` | 93 s | 111 million | 115 s | 966,000 | 1,517 s | 18.9 GB |
| madsim, 4,000 empty hosts on one thread: `cargo run --release` in `bench/madsim` | 60 s | 2.4 million | 8.3 s | 289,000 | 8.4 s | |

On a busy 32-core Xeon, `RAYON_NUM_THREADS=16 selvedge sweep --seeds 0..10000` took 49 s, and 438 s of CPU.

## Headroom

`headroom.toml` restarts a site of 750 among 10,000 peers with a million roles, at 375,000 requests a second. `python3 bench/growth.py [--idle] target/release/selvedge 100 1000 4000 10000` runs it at each size, so that a peer always has 100 roles and 37.5 requests a second, or idle. These are from `4da13f3`, with seed 1. No run broke a promise, failed a request or moved a slot, and no role changed generation more than twice.

| Peers | Calm p99 | Storm p99 | Longest role gap | One view after |
|---|---|---|---|---|
| 100 | 144 ms | 146 ms | 701 ms | 399 ms |
| 1,000 | 140 ms | 145 ms | 692 ms | 844 ms |
| 4,000 | 153 ms | 149 ms | 981 ms | 270 ms |
| 10,000 | 194 ms | 170 ms | 773 ms | 464 ms |

A peer's costs are for one simulated second: the median, and in brackets the busiest peer's. Memory is the simulator's, divided by the peers, who share their views.

| Peers | Idle: messages | CPU, ms | Memory | Loaded: messages | CPU, ms | Memory |
|---|---|---|---|---|---|---|
| 100 | 7.5 (39) | 0.09 (0.5) | 1.36 MB | 105 (220) | 2.3 (5.8) | 3.5 MB |
| 1,000 | 5.1 (65) | 0.07 (0.6) | 0.20 MB | 81 (675) | 1.8 (15) | 2.1 MB |
| 4,000 | 5.1 (163) | 0.07 (1.5) | 0.10 MB | 64 (1,630) | 1.6 (24) | 1.9 MB |
| 10,000 | 5.0 (206) | 0.07 (1.8) | 0.09 MB | 59 (3,192) | 1.5 (44) | 2.0 MB |

## Overload and skew

All are from `selvedge sim scenarios/FILE --json`, on seed 1 unless a range shows seeds 1 to 3. The simulator's costs are [round estimates](../../crates/sim/README.md#what-is-modelled), so its capacities are not those of real peers. The figures are under `strain` in the report.

### Twice the capacity

| File | Offered a second | Served | Of the peak | Time to a refusal, p50 / p99 | p99 of the served | Generation changes |
|---|---|---|---|---|---|---|
| `overload.toml` | 28,000 | 13,500 to 13,970 | 95 to 96% | 0 / 0.9 s | 1.1 to 1.2 s | 0 |
| `overload-disks.toml` | 11,000 | 5,570 | 97% | 0.6 / 1.5 s | 3.8 s | 0 |
| `overload-live.toml`, live | 80,000 | 34,800 to 37,200 | 95 to 103% | 1 ms / 0.13 to 0.19 s | 0.40 to 0.48 s | 0 |

"Served" is the mean over the whole overload, its onset included. The first row's peak is what is served when 16,000 are offered: 14,150 to 14,580, with single seconds of up to 15,280. The next is the modelled disks' limit. Within two seconds of the overload's end, the fabric serves what is offered again.

The live row is three runs of `selvedge run` at `46cbf15` on an idle 32-core EPYC virtual machine, with the four peers pinned to one core. Its peak is the better of two fabrics that ran beside it and were offered 38,000 and 44,000: 36,200 to 37,800. The largest peer took at most 60 MB there, and 64 MB under the overload.

### Skew

| File | Load | Result |
|---|---|---|
| `hot-role.toml` | 20,300 updates a second to one role, 100 ms from its replicas | p99 107 ms, none failed. Other roles on the same three peers have a p99 of 107 ms, against 105 ms without it. |
| The same, with `selvedge run` | | p99 111 ms for it and for the others, none failed. |
| `hot-chunk.toml` | One chunk draws a third of 30,000 reads a second | The busiest of 120 peers gets 1.7% of the frames. Its holders alone would each serve 11% of the reads. p99 84 ms. |

### A role that would drown its hosts

Each load begins at its full rate, and 26% of it is writes. None changes a generation.

| File | Requests a second to the role | Callers, and packets a second that a host can pay for | Failed | p99 of the first second | p99 of the median second |
|---|---|---|---|---|---|
| `hot-crowd.toml` | 10,000 | 60; 9,000 | 0 | 0.5 s | 0.25 s. Other roles have 146 ms, against 142 ms in calm. |
| `hot-owner.toml` | 2,500 | 300; 3,300 | 0 | 1.9 s | 0.33 s |
| `hot-flood.toml` | 25,000 | 300; 3,300 | 0 | 2.5 s | 0.33 s |

### Repair and pauses

| File | What happens | Result |
|---|---|---|
| `repair.toml` | 15 of 120 peers are lost for good, and 23,446 slots move | p99 139 ms before, and 133 ms over the next 30 s. The worst second of the repair has 191 ms, and that of the loss itself 494 ms. None failed. |
| `pause-busy.toml` | A fifth of 60 busy peers pause for 2 to 4 s, every 5 s | Chunk read p99 116 ms, against 89 to 111 ms in calm seconds. Chunk write p99 2.4 s, since two of three holders are at times both paused. None failed, and no generation changed. |
| `pause-storm.toml`, cut to 400 peers and 6,000 requests a second | The same | Chunk read p99 164 ms, against about 98 ms. None failed. |

Calls wait for a paused owner, and reads don't. In `few-pauses.toml`, where one peer in fifty is paused, the p99 over seeds 2 to 5 is 0.5 to 1.9 s for role writes and 183 to 203 ms for role reads.

### Cold links

A caller needs no link of its own to a distant peer, since its requests take [trunks](../../docs/paths.md#trunks). In `cold-links.toml`, with 1,000 peers and 40 requests a second from each client,
the p99 is 142 ms for role writes and under 120 ms for the rest. The first request between two sites still pays for a handshake, unless a native client has `keep_links`.

## Majority contact

### On damaged networks

From the watch's model: 4,000 peers, five to a machine, for 20 s, with one seed. Messages include
failure detection, and the model has no [detours](../../docs/paths.md#cut-links).

| Damage | Lapses | Share of the time without a proof | Messages a second |
|---|---|---|---|
| None | 0 | 0 | 34,091 |
| 20% of the pairs of machines have no link, and first contact takes up to 3 s | 0 | 0 | 214,348 |
| Every relay reaches only a third of the other sites' machines | 0 | 0 | 128,269 |
| Every relay runs for 50 ms in 500 | 0 | 0 | 84,911 |
| A quarter of the relays' machines delay each frame by 1 s | 0 on other machines | 0 | 89,222 |
| All of them do | 3,408, all in the first 5 s | 9% | 182,582 |
| Every round trip grows at once by 300 to 600 ms | 1,149, all in the first 5 s | 0.2% | 138,809 |
| Every round trip grows by 1 to 2 s | Every peer | Until it ends | 237,670 |

A proof takes three round trips, so it can't be kept when each takes about a second. A cut that leaves
a scattered majority of only half plus one may lapse proofs, for up to 6 s after it in fabrics of up to 1,000.

### Cost

The times above, and these figures for an idle fabric, are from the watch's own model of the network:
`cargo test -p selvedge-watch -- --ignored --nocapture`.

| Fabric | Messages a second in all | Sent and received by the median peer | By the busiest relay |
|---|---|---|---|
| 200 peers in 20 sites | 3,455 | 37 | 86 |
| 4,000 peers in 60 sites | 34,039 | 9 | 269 |

The median is higher with small sites because more of their peers are relays or sentries.

### Confirmations

With 4,000 simulated peers at 60 sites and 1,000 misses a second, a miss takes 453 ms at the median and
827 ms at the 99th percentile. [The journal](../decisions/views/confirming-absence.md) has the cost at other rates.

## Cut links and NAT

`selvedge sim scenarios/partial-cuts.toml` cuts five groups of 5% of 400 peers from a quarter of the
others, for 50 s. With seed 1 there is no view, no generation change and no failed request. The p99 of
role writes, the worst kind, is 167 ms, and their p99.9 is 1.5 s.
`crates/sim/tests/holes.rs` holds five other shapes of cut to the same counts, and
the journal has more on [detours](../decisions/network/detours.md), [forwarding](../decisions/network/forwarding.md) and [addresses](../decisions/network/changing-addresses.md).

In `selvedge sim scenarios/behind-nat.toml`, three of eight sites are behind NAT. If all have UDP, the storm's p99 is 134 to 135 ms with seeds 1 to 3, against 131 to 133 with no NAT.
As the file stands, one of the three has no UDP, and the p99 is 845 ms with seed 1.

## Planted bugs

Each count is from the build that added the bug, or a later one. At `7d5a95e` there were 34 bugs, all caught within 534 seeds.

| Planted bug | Seeds to detection | Broken promise |
|---|---|---|
| `replica-ignores-seal` | 1 | liveness |
| `ack-before-journal-sync` | 1 | durability |
| `commit-without-quorum` | 1 | durability |
| `activate-without-quorum` | 26 | durability |
| `longest-log-wins` | 53 | durability |
| `trust-restarted-disk` | 11 | durability |
| `record-ignores-files` | 11 | durability |
| `record-trusts-all` | 11 | durability |
| `probe-needs-no-witness` | 35 | liveness |
| `level-from-any-one` | 15 | expectation |
| `move-ready-before-copy` | 9 | durability |
| `pin-not-recorded`, `drop-frees-shared-chunks` | 2 each | expectation |
| `repair-pins-for-good` | 2 | durability |
| `start-undoes-drops` | 144 | durability |
| `mending-skips-pins` | 18 | durability |
| `mending-skips-takedowns` | 92 | durability |
| `takedown-leaves-bytes` | 35 | durability |
| `cache-ignores-takedown` | 27 | durability |
| `put-ignores-fence` | 31 | fencing |
| `write-without-majority` | 33 | minority |
| `witness-hides-seal` | 1 | fencing |
| `health-counts-names` | 158 | health |
| `health-ignores-disk` | 8 | health |
| `health-trusts-silence` | 31 | health |
| `health-trusts-third-copy` | 305 | health |
| `outbox-not-resent` | 1 | expectation |
| `idle-despite-timers` | 2 | expectation |
| `deletion-leaves-maps` | 2 | expectation |
| `checkpoint-skips-changes` | 179 | durability |
| `checkpoint-drops-deleted` | 248 | durability |
| `copy-skips-changes` | 15 | durability |
| `copy-needs-quiet-role` | 44 | durability |
| `copy-dropped-when-late` | 15 | durability |
| `outbox-scans-every-queue` | 1 | liveness |
| `planner-finishes-move-early` | 1 | durability |
| `planner-sheds-a-copy` | 447 | durability |
| `planner-keeps-bad-disk` | 31 | liveness |
| `planner-waits-for-bad-disk` | 413 | durability |
| `planner-settles-on-a-timer` | 46 | liveness |
| `any-survivor-excuses` | 978 | durability |
| `member-minority-decides` | 1 | one_placement |
| `member-ignores-accepted` | 14 | one_placement |
| `member-trusts-doubted-votes` | 534 | one_placement |
| `member-trusts-restart` | 11 | durability |
| `member-keeps-old-addresses` | 37 | liveness |
| `watch-proof-from-arrival` | 33 | minority |
| `watch-count-twice` | 31 | minority |
| `watch-no-lapse` | 33 | minority |
| `watch-misses-sleep` | 50 | minority |
| `watch-hides-vote` | 72 | durability |
| `absent-on-old-proof` | 28 | durability |
| `journal-skips-sync` | 1 | durability |
| `journal-gives-up-reading` | 94 | liveness |
| `journal-ignores-full-disk` | 4 | liveness |
| `segment-ignores-vanished-files` | 58 | durability |
| `segment-skips-sync` | 1 | durability |
| `segment-ignores-failed-sync` | 23 | durability |
| `segment-trusts-page-cache` | 23 | durability |
| `mending-learns-nothing` | 1 | durability |
| `role-forgets-call-id` | 1 | expectation |
| `role-skips-letter-fence` | 31 | fencing |
| `role-repeats-letter` | 1 | expectation |
| `router-quorum-of-one` | 1 | durability |
| `cache-says-absent` | 65 | durability |
| `router-checks-the-cache` | 2 | durability |
| `router-trusts-cache` | 194 | right_answers |
| `router-absent-from-one` | 3 | durability |
| `router-mixes-epochs` | 5 | durability |
| `router-skips-witnesses` | 37 | fencing |
| `replica-reads-in-doubt` | 237 | linearizability |
| `replica-reads-before-sync` | 17 | durability |
| `replica-reads-under-later-seal` | 1 | fencing |
| `poll-ignores-move` | 23 | linearizability |
| `poll-ignores-later-record` | 23 | linearizability |
| `poll-takes-lone-record` | 1 | linearizability |
| `gatherer-joins-running-read` | 19 | linearizability |
| `router-new-id-on-retry` | 1 | expectation |

## The site's cache

These are from the build that brought the cache in, with seed 1.

| | Without | With | Command |
|---|---|---|---|
| The main job from cold: between sites during the load | | 188 GB | `selvedge sim scenarios/lanternway.toml` |
| The same with its preload and read-back | | 247 GB | |
| Its chunk reads, p50 and p99 | | 0.5 and 98 ms | |
| The small job: between sites during the load | 23.9 GB | 10.9 GB | `selvedge sim scenarios/lanternway-small.toml` |
| Its chunk reads, p50 and p99 | 33 and 97 ms | 0.4 and 92 ms | |
| Lines of 100 Mbit/s: storm p99 | 985 ms | 423 ms | `selvedge sim scenarios/thin-lines.toml` |
| Reads that almost never hit, p50 and p99 | 26.4 and 95.4 ms | 26.4 and 96.1 ms | `selvedge sim scenarios/uniform-reads.toml` |
| The share of a 16 MiB file that crosses: first download, second, and 100 at once | | 0.75, 0.00 and 0.89 | `cargo test -p selvedge-sim --test cache -- --nocapture` |
| Hits with 5% of the data, Zipf 0.8, and every other read a scan's | | 45.3%; the best fixed choice gets 48.6% | `cargo test -p selvedge-cache -- --nocapture` |

A quarter of that file has a holder at the site.
