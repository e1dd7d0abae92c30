# The main job on `9fab0737`, against `ef8cb30d`

On the twentieth, `9fab0737` serves **2.78 times** the requests of `ef8cb30d` for each CPU second of the peers, by medians. With peers and clients together the gain is 2.31 times.
The host was busier during the old build's turns, which may flatter the gain. These runs don't say what each change gained by itself.

## Method

Both commits were built with `cargo install --locked --path crates/selvedge`. They took turns, the old one first, alone on a virtual machine of 32 AMD EPYC cores whose host had other tenants.
Each run was `selvedge run FILE --seed N --json`, by itself and with no warm-up. No run is left out.
No run lost a write or broke a promise, nothing was excused, and no request failed, stranded or not.

The old build's clients' CPU was read from `/proc`, [as before](figures-of-42cdcdf4.md#method). On the new build that reading is within 0.2 s of the report's `client_cpu_s`, which the tables give.
Requests for each CPU second count the stranded too, and divide by unrounded seconds.

## The twentieth

`scenarios/lanternway-twentieth.toml`: 200 peers, and 337,500 requests in 45 s.

| Seeds 1, 2, 3 | `ef8cb30d` | `9fab0737` |
|---|---|---|
| Peers' CPU seconds | 608, 577, 571 | 199, 216, 207 |
| Requests for each of those | 555, 584, 591 | 1,695, 1,563, 1,627 |
| Clients' CPU seconds | 102, 96, 97 | 79, 88, 84 |
| The imitated network's CPU seconds | Not reported | 129, 141, 137 |
| Storm p99, ms | 140, 136, 136 | 130, 135, 134 |
| Calm p99, ms | **1,119**, 217, 143 | 129, 133, 130 |
| Longest gap in a role's service, ms | 917, 876, 911 | 913, 864, 921 |
| View convergence, ms | 414, 396, 322 | 318, 383, 321 |
| Running peers marked down | Not reported | 0, 0, 0 |
| GB between sites | 7.69, 7.50, 7.40 | 7.34, 7.29, 7.30 |
| Frames a request | Not reported | 3.35, 3.35, 3.33 |
| Packets a request | Not reported | 17.13, 16.82, 16.77 |
| Wake-ups a request | Not reported | 4.82, 4.80, 4.82 |
| The load generator's longest lag, ms | 385, 148, 24 | 10, 7, 7 |

The role gaps and the view convergence overlap, so they are not shown to have changed. The storm p99s all but touch.
The old build's long calm tails rise with the load generator's lag, and were absent [on a quieter host](figures-of-42cdcdf4.md#the-twentieth), so they are probably the machine's.

## 400 peers, on the new build alone

**Each ran once, with seed 1.** The tenth is the twentieth with twice its peers, roles, chunks and rate.

| | The tenth | `ordinary-internet.toml` |
|---|---|---|
| Requests in 45 s | 675,000 | 90,000 |
| Peers' CPU seconds | 441 | 97 |
| Requests for each of those | 1,530 | 925 |
| Clients' CPU seconds | 151 | 22 |
| The imitated network's CPU seconds | 249 | 52 |
| Storm p99, ms | 139 | 131 |
| Calm p99, ms | 133 | 128 |
| Longest gap in a role's service, ms | 991 | 964 |
| View convergence, ms | **590** | 455 |
| Running peers marked down | 0 | 0 |
| GB between sites | 12.67 | 1.61 |
| Frames, packets and wake-ups a request | 3.02, 14.62, 4.47 | 8.48, 24.23, 9.27 |
| The load generator's longest lag, ms | 55 | 7 |

On `961e0598` the tenth's view converged in 387, 434 and 456 ms. This run's 590 is worse, and was not traced.

## The host

This is how long the machine's 32 cores, summed, waited for the host's. It was measured for each turn, not for each scenario.

| Turn | Seconds on the clock | Seconds waited |
|---|---|---|
| `ef8cb30d`: the twentieth | 90, 92, 86 | 122, 73, 74 |
| `9fab0737`: the twentieth, and with seed 1 both runs of 400 peers | 269, 83, 83 | 107, 4, 13 |

[Earlier runs](direct-datagrams.md) of `ef8cb30d` served up to 620 requests for each CPU second. Against that the gain is 2.62 times.
`9fab0737` serves 1.13 times the 1,436 of `42cdcdf4`, but the two did not take turns, and part of the difference may be the host's.

## Not measured

This build did not take turns with [the baseline](baseline.md), `8b212a6`. [The comparison with `2bc2c8bc`](cost-of-forwarding.md), on `lanternway-small.toml`, favoured the baseline in CPU, and nothing here shows that this has changed.
The twentieth with a fifth through HTTP and `homes-blackout.toml` were not run either, so these runs don't answer [their misses on `42cdcdf4`](figures-of-42cdcdf4.md#the-new-build-alone).
