# The twentieth on `0a195637`, beside `954cd35a`

The question was whether closing the known losses had cost the main job anything. No speed work lies between the two.

Both were built with `cargo install --locked --path crates/selvedge`, and ran `selvedge run scenarios/lanternway-twentieth.toml --seed N` in turn, alone on a virtual machine of 32 AMD EPYC cores. The seeds were new. These are all the runs. In each, no request failed, no write was lost and every promise held.

| Build | Seed | Storm p99, ms | Calm p99, ms | Longest role gap, ms | Peers' CPU, s | Requests for each CPU second | Waiting for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| `954cd35a` | 960101 | 131.4 | 129.7 | 912 | 242.7 | 1,391 | 2.5 |
| `0a195637` | 960101 | 134.9 | 130.0 | 969 | 240.3 | 1,404 | 32.6 |
| `954cd35a` | 960102 | 134.9 | 129.7 | 901 | 244.1 | 1,383 | 54.0 |
| `0a195637` | 960102 | 134.1 | 129.3 | 888 | 230.0 | 1,467 | 3.7 |
| `954cd35a` | 960103 | 135.1 | 134.7 | 934 | 242.8 | 1,390 | 24.2 |
| `0a195637` | 960103 | 133.5 | 137.5 | 1,004 | 241.1 | 1,400 | 53.9 |

The requests are all 337,500 that were sent, those of the dead site's clients included.

The cost is level: the medians differ by 1%. Two of the new build's role gaps are above the old one's range. Both came in runs in which the host was busy, but so did the old build's shortest, so that is not shown to be the cause. The new build took 491 s to compile against 388 s, in one try each.
