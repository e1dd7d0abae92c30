# The twentieth on `fa8828e9`, beside `954cd35a`

The goals are twice the old build's requests for each CPU second, and a role gap of 600 ms. **The medians give 1.37 times and 799 ms, so both are missed.**

Both were built with `cargo install --locked --path crates/selvedge`, the new one with a guide that had just been trained. They ran `selvedge run scenarios/lanternway-twentieth.toml --seed N` in turn, alone on a virtual machine of 32 AMD EPYC cores, with a `net.core.rmem_max` of 4 MiB.
The new build's clients had 4 MiB of cache. The seeds were new, and these are all the runs. In each, none of the 337,500 requests failed, no write was lost, no running peer was marked down and every promise held.

| Build | Seed | Storm p99; calm, ms | Longest role gap, ms | Peers' CPU; clients', s | Requests for each CPU second | Packets; wake-ups a request | GB between sites | Waiting for the host's CPUs, s |
|---|---|---|---|---|---|---|---|---|
| `954cd35a` | 990101 | 135; 132 | 889 | 283; 102 | 1,193 | 17.7; 4.6 | 7.4 | 83.2 |
| `fa8828e9` | 990101 | 136; 137 | 778 | 209; 79 | 1,611 | 16.4; 4.4 | 7.3 | 31.6 |
| `954cd35a` | 990102 | 133; 130 | 876 | 251; 96 | 1,344 | 17.2; 4.7 | 7.2 | 7.7 |
| `fa8828e9` | 990102 | 131; 130 | 826 | 183; 70 | 1,847 | 16.5; 4.3 | 7.3 | 1.3 |
| `954cd35a` | 990103 | 131; 130 | 881 | 244; 94 | 1,384 | 16.6; 4.7 | 6.9 | 4.5 |
| `fa8828e9` | 990103 | 131; 129 | 799 | 175; 68 | 1,929 | 15.4; 4.3 | 6.8 | 3.2 |

The host was busy during the first pair, and each time more so during the old build's run, which may flatter the ratio. The pairs give 1.35, 1.37 and 1.39.
Packets fell by 4 to 7%, and bytes between sites not at all. The new build's worst second had a p99 of 425, 595 and 421 ms. It took 698 s to compile against 400 s.

**`685e8678`** had been timed in turn with the old build too: 1,834, 1,844 and 1,838 requests for each CPU second against 1,317, 1,343 and 1,347, with role gaps of 804 to 829 ms. That is also 1.37 times, so [what came after it](wake-ups-packets-and-memory.md) does not show.

## Memory

| MB, in the three runs | `954cd35a` | `fa8828e9` |
|---|---|---|
| The largest peer's peak, which the report gives | 46, 48, 44 | 70, 68, 66 |
| The mean peer's own, at second 43 | 15, 15, 14 | 27, 27, 26 |
| Of that, in huge pages | 0 | 17 |
| The pages of programs that it shares with the others | 23 | 27 |

So a busy peer takes 12 MB more. [About 10 of them](wake-ups-packets-and-memory.md#memory) are the price of huge pages.

## Beside the first version

Another goal is to serve more than `8b212a6` on `lanternway-small.toml`. **That is missed too: the first version serves 1.16 times as many,** with 1.4 to 1.5 times the bytes between sites.

This is only a fifth of that scenario, on four Xeon cores that other work kept very busy, so it is no figure of record. It has 40 peers in five sites, the largest of 10, with 120 roles, 10,000 chunks and 3,000 requests a second.
Both builds came from `cargo install`, and took turns on seeds 990101 to 990103. The new one's clients had the default cache. No request failed. Fewer sites have [flattered the new build](the-twentieth-by-cause.md#where-it-goes) before.

| | `8b212a6` | `fa8828e9` |
|---|---|---|
| Requests for each CPU second | 2,341, 2,306, 2,628 | 1,906, 2,069, 2,022 |
| GB between sites | 2.8, 2.3, 2.4 | 1.9, 1.7, 1.7 |
| Storm p99, ms | 237, 187, 180 | 253, 222, 186 |
| Longest role gap, ms | 980, 963, 1,023 | 633, 786, 635 |
