# The main job on `f2522a34`

An [earlier comparison](../measurements/cost-of-the-fixes-to-a75f23b4.md) suggested that roles wait longer for an owner on the ordinary internet than in the last release. It was repeated with five runs of each.

`5c587b5d` and `f2522a34`, both from `cargo install`, ran `selvedge run scenarios/ordinary-internet.toml --seed N --json` alternately on a virtual machine of 32 AMD EPYC cores. Each cell has seeds 9301 to 9305. No request failed, no write was lost, and no running peer was marked down.

| Build | Requests a CPU second | Storm p99, ms | Longest role gap, ms |
|---|---|---|---|
| `5c587b5d` | 677; 756; 739; 813; 772 | 132; 132; 132; 137; 137 | 1,024; 986; 984; 868; 1,017 |
| `f2522a34` | 721; 807; 751; 726; 719 | 167; 130; 132; 135; 131 | 1,690; 999; 876; 945; 959 |

The calm p99 was 129 or 130 ms in every run. The medians of the gaps are equal, so the guess that every failover had become slower was wrong.
The longest gap is either about 0.9 s or about 1.6 s. Over both comparisons the longer came in 4 of 8 new runs, and in 1 of 8 old ones, which is too few to tell them apart. Its cause is not traced.
