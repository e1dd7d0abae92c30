# What the fixes up to `a75f23b4` cost

`5c587b5d` and `a75f23b4`, both from `cargo install`, ran alternately on a virtual machine of 32 AMD EPYC cores, with `selvedge run SCENARIO --seed N --json`. Each cell has seeds 9101, 9102 and 9103. No request failed in any run, and no write was lost.

| Scenario | Build | Requests a CPU second | Calm p99, ms | Storm p99, ms | Longest role gap, ms |
|---|---|---|---|---|---|
| `lanternway-twentieth` | `5c587b5d` | 1,151; 1,317; 1,253 | 165; 131; 134 | 138; 132; 135 | 913; 1,432; 915 |
| | `a75f23b4` | 1,211; 1,185; 1,262 | 133; 144; 131 | 141; 136; 136 | 937; 925; 955 |
| `ordinary-internet` | `5c587b5d` | 749; 821; 619 | 129; 130; 131 | 134; 174; 134 | 893; 1,519; 997 |
| | `a75f23b4` | 723; 655; 695 | 131; 132; 129 | 177; 176; 156 | 1,632; 1,595; 1,771 |

The host was busy, so a few percent of CPU could be hidden. On the ordinary internet, all three new gaps are longer than the worst old one, and the longest came in the quietest run. That is probably a regression, and is not traced.

The simulator does not show it. With `stand_ins = true`, on seeds 1 to 8, the longest gap is 857 to 946 ms on `5c587b5d`, and 818 to 936 ms on `3d6cbb52`.
