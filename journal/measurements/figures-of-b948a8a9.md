# The twentieth on `b948a8a9`, beside `954cd35a`

The goal is twice the old build's requests for each CPU second. **The medians give 1.26 times, so it is missed.**

Both were built with `cargo install --locked --path crates/selvedge`, and ran `selvedge run scenarios/lanternway-twentieth.toml --seed N` in turn, alone on a virtual machine of 32 AMD EPYC cores. The new build's clients had 4 MiB of cache. The seeds were new, and these are all the runs. In each, no request failed, no write was lost and every promise held.

| Build | Seed | Storm p99; calm, ms | Longest role gap, ms | Peers' CPU; clients', s | Requests for each CPU second | Packets a request | GB between sites | Waiting for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|
| `954cd35a` | 970101 | 132; 133 | 934 | 255; 90 | 1,325 | 16.9 | 7.1 | 11.9 |
| `b948a8a9` | 970101 | 131; 131 | 838 | 187; 67 | 1,809 | 16.1 | 7.0 | 2.0 |
| `954cd35a` | 970102 | 134; 131 | 850 | 227; 85 | 1,490 | 16.6 | 6.9 | 5.1 |
| `b948a8a9` | 970102 | 134; 133 | 810 | 175; 65 | 1,924 | 15.6 | 6.9 | 4.5 |
| `954cd35a` | 970103 | 132; 129 | 859 | 236; 91 | 1,433 | 17.5 | 7.3 | 8.4 |
| `b948a8a9` | 970103 | 133; 131 | 885 | 188; 70 | 1,798 | 16.9 | 7.4 | 2.7 |

The host was busier during the old build's runs, which may flatter the ratio. The new build took 680 s to compile against 469 s.

**A wrong guess.** [32 peers in four sites](what-is-left-of-a-request.md) had suggested about 1.75 times. The difference is not traced. The twentieth has 16 sites, and its bytes between sites did not fall at all.

`b948a8a9` still has [two small changes that were taken back](../decisions/roles/a-shorter-failover.md), so later builds' role gaps may be 0.1 s longer.
