# The main job on `5edfcb11`, against the last release

On the twentieth, `5edfcb11` serves **1.89 times** the requests of `ef8cb30d` for each CPU second of the peers, by medians. Its clients take 21% more CPU.
With peers and clients together the gain is 1.61 times. A tenth of Lanternway still overloads 32 cores. These runs don't say what each change gained by itself.

## Method

Both commits were built with `cargo install --locked --path crates/selvedge`. They took turns, the old one first, alone on a virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each run was `selvedge run FILE --seed N --json`, with seeds 1, 2 and 3 and no warm-up. No run is left out. Later commits, among them changes to how full lines treat chunks, were not timed.

The report has no figure for the clients' CPU. It was read from `/proc`: the user and system time of the `load-worker` processes between the lines "loading for" and "reading back".
The `run` process, which carries the imitated network, was read in the same way. Requests for each CPU second count all that were sent, the stranded and the failed included.

## The twentieth

`scenarios/lanternway-twentieth.toml`: 200 peers, and 337,500 requests in 45 s. No run lost a write or broke a promise, nothing was excused, and no stranded request failed.

| Seeds 1, 2, 3 | `ef8cb30d` | `5edfcb11` |
|---|---|---|
| Failed requests, all refused for overload or a full line | 463, 0, 597 | 0, 0, 0 |
| Peers' CPU seconds | 584, 577, 575 | 293, 322, 305 |
| Requests for each of those | 578, 585, 587 | 1,151, 1,047, 1,106 |
| Clients' CPU seconds | 88, 91, 90 | 108, 114, 109 |
| The `run` process's CPU seconds | 251, 255, 256 | 181, 195, 186 |
| Storm p99, ms | 945, 359, 1,865 | 134, 139, 140 |
| Calm p99, ms | 2,208, 143, 291 | 140, 149, 134 |
| Longest gap in a role's service, ms | 1,031, 853, 2,157 | 939, 887, 932 |
| View convergence, ms | 343, 372, 416 | 412, 426, 330 |
| GB between sites | 8.56, 7.64, 7.99 | 7.28, 7.30, 7.27 |
| Frames a request | Not reported | 3.29, 3.27, 3.33 |
| Packets a request | Not reported | 17.78, 17.43, 17.46 |
| Wake-ups a request | Not reported | 5.17, 5.03, 5.18 |
| The load generator's longest lag, ms | 1,132, 200, 769 | 16, 50, 32 |

The role gaps and the view convergence overlap, so neither is shown to have changed.

## The new build alone

The tenth is the twentieth's file with `peers = 400`, `roles = 1200` and `rate = 15000`. No run lost a write, broke a promise or marked a running peer down.

| | `ordinary-internet.toml`, seeds 1, 2, 3 | The tenth, seed 1 |
|---|---|---|
| Failed requests | None of 86,700 | **18,899 of 662,781** |
| Failed among the stranded | None of 3,260 | 1,310 of 12,217 |
| Peers' CPU seconds | 135, 144, 139 | 587 |
| Requests for each of those | 665, 625, 646 | 1,151, or 1,116 without the failed |
| Clients' CPU seconds | 29, 30, 29 | 153 |
| The `run` process's CPU seconds | 73, 77, 75 | 298 |
| Storm p99, ms | 134, 134, 134 | **10,000**, which is what a failure counts as |
| Calm p99, ms | 130, 132, 130 | 142 |
| Longest gap in a role's service, ms | 1,048, 961, 890 | 1,628 |
| View convergence, ms | 487, 538, 440 | 540 |
| GB between sites | 1.57, 1.48, 1.46 | 13.72 |
| Frames a request | 7.98, 7.98, 7.97 | 3.21 |
| Packets a request | 26.16, 25.50, 25.17 | 16.94 |
| Wake-ups a request | 10.75, 10.85, 10.82 | 4.23 |
| The load generator's longest lag, ms | 23, 9, 12 | 1,015 |

All the tenth's failures were refusals: 19,962 for overload, and 247 for a full line. Its load generator fell a second behind, which suggests that the machine ran short of CPU. The cause was not traced.

## The host

This is how long the machine's 32 cores, summed, waited for the host's. It was measured for each turn, not for each scenario.

| Turn | Seconds on the clock | Seconds waited |
|---|---|---|
| `ef8cb30d`: the twentieth | 92, 89, 88 | 383, 300, 294 |
| `5edfcb11`: the twentieth, `ordinary-internet.toml`, and with seed 1 the tenth | 272, 175, 175 | 458, 431, 229 |

The old build keeps more cores busy, waited more for each second that it ran, and its load generator lagged. So its tails and refusals may be partly the machine's.
[Earlier runs](../decisions/views/direct-datagrams.md) of `ef8cb30d` served 580 to 620 requests for each CPU second. Against the best of those the gain is 1.78 times.
