# What the fixes up to `aed7510a` cost

`5c587b5d` and `aed7510a`, both from `cargo install`, ran alternately on a virtual machine of 32 AMD EPYC cores, with `selvedge run SCENARIO --seed N --json`. Each cell has seeds 9501, 9502 and 9503. No request failed in any run, no write was lost, and no running peer was marked down. The CPU seconds are the peers'.

| Scenario | Build | Requests a CPU second | Calm p99, ms | Storm p99, ms | Longest role gap, ms |
|---|---|---|---|---|---|
| `lanternway-twentieth` | `5c587b5d` | 1,334; 1,296; 1,416 | 133; 134; 132 | 136; 137; 132 | 880; 935; 882 |
| | `aed7510a` | 1,391; 1,343; 1,339 | 130; 130; 132 | 134; 137; 135 | 891; 938; 912 |
| `ordinary-internet` | `5c587b5d` | 715; 759; 696 | 129; 129; 129 | 137; 135; 136 | 1,006; 977; 860 |
| | `aed7510a` | 735; 773; 779 | 129; 131; 129 | 134; 229; 135 | 957; 1,646; 1,051 |

The host was busy, most of all for the second seed. Over both scenarios of a seed, the machine's cores waited for it 19, 182 and 34 s with the old build, and 7, 80 and 11 s with the new.

The new median of requests a CPU second is 1% higher on `lanternway-twentieth`, within the old build's range, and 8% higher on `ordinary-internet`, where the ranges overlap. So no cost in CPU shows. The old build met the busier host each time, so no gain is shown either, and a few percent could be hidden.

On the ordinary internet, one new run had [the longer role gap](ordinary-internet-on-f2522a34.md), 1.6 s, and a storm p99 of 229 ms. It was the new build's busiest run, but that gap has come in [a quieter one](../measurements/cost-of-the-fixes-to-a75f23b4.md) too. Over the three comparisons it came in 5 of 11 runs of newer builds, and in 1 of 11 of the old. The run was not repeated, and the cause is not traced.
