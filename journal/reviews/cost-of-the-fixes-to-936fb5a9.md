# What the fixes up to `936fb5a9` cost

`5c587b5d` and `936fb5a9`, both from `cargo install`, ran alternately on a virtual machine of 32 AMD EPYC cores, with `selvedge run SCENARIO --seed N --json`. Each cell has seeds 9201, 9202 and 9203. No request failed in any run, and no write was lost. The CPU seconds are the peers'.

| Scenario | Build | Requests a CPU second | Calm p99, ms | Storm p99, ms | Longest role gap, ms |
|---|---|---|---|---|---|
| `lanternway-twentieth` | `5c587b5d` | 1,300; 1,064; 1,502 | 131; 185; 129 | 133; 135; 131 | 884; 894; 869 |
| | `936fb5a9` | 795; 1,249; 1,456 | 287; 132; 129 | 916; 136; 133 | 2,210; 873; 927 |

The host was busy in two runs. The machine's cores waited for it 705 s in the new build's first run, 128 s in the old build's second, and about 7 s or less in the others. That probably explains those two, which were not repeated.

The new median of requests a CPU second is 4% lower, and the quietest pair differs by 3%. Both are well within the old build's range, so a cost of a few percent is neither shown nor ruled out.

`ordinary-internet` did not run, so [its longer role gaps](../measurements/cost-of-the-fixes-to-a75f23b4.md) were not measured again.
