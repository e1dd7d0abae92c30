# The main job on `42cdcdf4`, against `ef8cb30d`

On the twentieth, `42cdcdf4` serves **2.45 times** the requests of `ef8cb30d` for each CPU second of the peers, by medians. With peers and clients together the gain is 2.07 times.
**`homes-blackout.toml` missed six of its expectations on one seed of three.** With a fifth of the twentieth's load sent through HTTP, 364 stranded requests failed.
These runs don't say what each change gained by itself.

## Method

Both commits were built with `cargo install --locked --path crates/selvedge`. They took turns, the old one first, alone on a virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each run was `selvedge run FILE --seed N --json`, with seeds 1, 2 and 3 and no warm-up. No run is left out. The two scenarios of homes ran side by side, and every other run by itself.

The old report has no figure for the clients' CPU. It was read from `/proc`: the user and system time of the `load-worker` processes between the lines "loading for" and "reading back".
On the new build that reading is within a second of the report's `client_cpu_s`, which the tables give. The `run` process, which carries the imitated network, was read from `/proc` for both.
Requests for each CPU second count all that were sent, the stranded and the failed included, and divide by whole seconds.

## The twentieth

`scenarios/lanternway-twentieth.toml`: 200 peers, and 337,500 requests in 45 s. No run lost a write or broke a promise, nothing was excused, and no request failed, stranded or not.

| Seeds 1, 2, 3 | `ef8cb30d` | `42cdcdf4` |
|---|---|---|
| Peers' CPU seconds | 590, 576, 546 | 235, 240, 217 |
| Requests for each of those | 572, 586, 618 | 1,436, 1,406, 1,555 |
| Clients' CPU seconds | 99, 98, 91 | 91, 92, 82 |
| The `run` process's CPU seconds | 256, 257, 246 | 144, 147, 135 |
| Of those, the imitated network's | Not reported | 141, 144, 132 |
| Storm p99, ms | 137, 135, 135 | 130, 133, 130 |
| Calm p99, ms | 146, 136, 134 | 130, 132, 131 |
| Longest gap in a role's service, ms | 898, 891, 884 | 916, 887, 865 |
| View convergence, ms | 380, 362, 437 | 317, 318, 315 |
| Running peers marked down | Not reported | 0, 0, 0 |
| GB between sites | 7.50, 7.40, 7.40 | 7.26, 7.22, 7.23 |
| Frames a request | Not reported | 3.39, 3.39, 3.36 |
| Packets a request | Not reported | 17.50, 17.27, 17.13 |
| Wake-ups a request | Not reported | 4.72, 4.71, 4.71 |
| The load generator's longest lag, ms | 35, 14, 8 | 7, 7, 9 |

The role gaps overlap, so they are not shown to have changed. The clients took 6 to 10% less CPU on each seed, but their ranges overlap too.

## The new build alone

The last column is the twentieth's file with `http = "20%"` under `[load]`. No run lost a write, and nothing was excused.

| | `homes-crowd.toml`, seeds 1, 2, 3 | `homes-blackout.toml`, seeds 1, 2, 3 | The twentieth with HTTP, seed 1 |
|---|---|---|---|
| Violations | 0, 0, 0 | 0, **6**, 0 | 0 |
| Failed requests | None of 56,109 | None of 68,964 | None of 331,145 |
| Failed among the stranded | None was stranded | None of 2,556 | **364 of 6,355** |
| Peers' CPU seconds | **132**, 68, 64 | 92, 98, 75 | 279, with their gateways |
| Clients' CPU seconds | 16, 13, 13 | 13, 14, 11 | 92 |
| The imitated network's CPU seconds | 63, 41, 40 | 49, 53, 44 | 156 |
| Storm p99, ms | No fault | 1,925, **19,884**, 793 | 133 |
| Calm p99, ms | 3,761, 3,679, 5,646 | 562, 2,852, 851 | 130 |
| `chunk_get` p99, ms | 710, 697, 641 | 352, 1,032, 366 | 108 |
| `chunk_put` p99, ms | 3,761, 3,679, 5,646 | 1,925, **19,884**, 1,709 | 133 |
| `role_read` p99, ms | 504, 487, 471 | 360, **1,904**, 392 | 127 |
| `role_write` p99, ms | 525, 524, 537 | 400, **2,437**, 543 | 130 |
| Longest gap in a role's service, ms | 0, 0, 0 | 1,736, **6,578**, 2,172 | 1,524 |
| View convergence, ms | 33, 0, 0 | 349, 203, 474 | 372 |
| Running peers marked down | 0, 0, 0 | 0, **1**, 0 | 0 |
| GB between sites | 0.70, 0.56, 0.59 | 0.54, 0.58, 0.48 | 7.21 |
| Frames a request | **25.66**, 8.92, 8.45 | 11.64, 12.36, 10.03 | 3.71 |
| Packets a request | 82.53, 44.39, 45.29 | 48.66, 53.39, 43.15 | 19.01 |
| Wake-ups a request | 63.14, 34.11, 33.98 | 34.05, 36.47, 30.46 | 5.18 |
| The load generator's longest lag, ms | 2, 2, 3 | 37, 6, 5 | 13 |

The blackout's six violations on seed 2 were all of the file's expectations. It allows a role gap of 5,000 ms, a p99 of 5,000 ms for `chunk_put`, 1,500 for `role_read` and 2,000 for `role_write`,
and no running peer marked down. It also allows a role 3 changes of generation, and there were 5. The gap and the generations were read from the report's list, and the other four from its figures.
The load generator lagged 6 ms at most, so nothing suggests that the machine ran short of CPU. The cause was not traced.

The crowd met its expectations on every seed, and sets no limit for `chunk_put`. On seed 1 it took twice the peers' CPU and three times the frames of the other seeds. That was not traced either.

All the failures with HTTP were unknown outcomes of requests sent through it: 322 had no answer, and 42 found no gateway in service. Those clients use their own site's gateways, and one site loses power for 13 s.
Against the same seed without HTTP, the peers took 19% more CPU, and the longest role gap rose from 916 ms to 1,524. That is one run.

## The host

This is how long the machine's 32 cores, summed, waited for the host's. It was measured for each turn, not for each scenario.

| Turn | Seconds on the clock | Seconds waited |
|---|---|---|
| `ef8cb30d`: the twentieth | 91, 91, 91 | 56, 32, 15 |
| `42cdcdf4`: the twentieth, the homes, and with seed 1 the twentieth with HTTP | 247, 164, 165 | 17, 11, 3 |

The host was much quieter than for [the runs of `5edfcb11`](figures-of-5edfcb11.md), whose turns waited 229 to 458 s. The old build's refusals and long tails of those runs did not return, so they were probably the machine's.
`5edfcb11` then served 1,106 requests for each CPU second. `42cdcdf4` serves 1.30 times that, but the two did not take turns, and part of the difference may be the host's.
[Earlier runs](../decisions/views/direct-datagrams.md) of `ef8cb30d` served 580 to 620 requests for each CPU second. Against the best of those the gain is 2.32 times.

## The tenth, on `961e0598`

This slightly earlier build ran alone in the same way, on another such machine. No request failed, stranded ones included, and no running peer was marked down.

| Seeds 1, 2, 3 | |
|---|---|
| Peers', clients' and the relay's CPU seconds | 480, 468, 445; 162, 164, 155; 252, 264, 252 |
| Storm and calm p99, ms | 138, 141, 134; 136, 135, 137 |
| Frames, packets and wake-ups a request (medians) | 3.03, 14.87, 4.35 |
| The load generator's longest lag, ms | 34, 143, 70 |
| Seconds that the cores waited for the host's | 10, 72, 7 |
