# What the fixes since `020da4d` cost the main job

`selvedge run scenarios/ordinary-internet.toml` ran once for each seed and build, alternately, on 16 cores of a machine whose other 16 were busy. That is less room than [the manual's figures](../../docs/performance.md#the-main-job) had, so compare only within the table.

| Seed | Storm p99 at `ad271f9` | At `020da4d` | Calm p99s | Longest without an owner | Failed requests |
|---|---|---|---|---|---|
| 1 | 232 ms | 188 ms | 135 and 149 ms | 1.09 and 0.91 s | 0 and 0 |
| 2 | 153 ms | 154 ms | 130 and 129 ms | 0.97 and 0.93 s | 0 and 0 |
| 3 | 173 ms | 155 ms | 130 and 129 ms | 0.87 and 0.89 s | 0 and 0 |

Three pairs can't tell a small cost from noise. In the simulator, `lanternway.toml` at full size failed no request and had a storm p99 of 154 ms. `pause-storm.toml` and `minority.toml` also kept every promise.

## Sweeps of that build

| Generator | Fresh seeds | Failed |
|---|---|---|
| `sweep`, from 5,000,000 | 11,000 | 0 |
| Overlapping faults aimed at one slot's holders | 2,000 | 0 |
| Faults around `declare-lost` | 600 | 0 |

That is too few to give a rate as low as the one in 30,000 that was quoted before, which came from a checker that excused losses.

## At `edbfe6c9`

The same comparison, on 32 idle cores.

| Seed | Storm p99 at `edbfe6c9` | At `020da4d` | Calm p99s | Longest without an owner | Failed requests |
|---|---|---|---|---|---|
| 1 | 157 ms | 164 ms | 131 and 130 ms | 0.95 and 0.90 s | 0 and 0 |
| 2 | 135 ms | 150 ms | 130 and 131 ms | 0.88 and 0.93 s | 0 and 0 |
| 3 | 169 ms | 175 ms | 131 and 134 ms | 0.91 and 0.96 s | 0 and 0 |

## At `23256bd9`

Seed 1, three times each and alternately, on 32 idle cores. No request failed.

| Storm p99 at `23256bd9` | At `020da4d` | Calm p99s | Longest without an owner |
|---|---|---|---|
| 156 ms | 156 ms | 132 and 132 ms | 0.95 and 0.92 s |
| 156 ms | 162 ms | 132 and 131 ms | 0.93 and 0.95 s |
| 156 ms | 155 ms | 132 and 132 ms | 0.97 and 0.93 s |

The peers' median CPU time was 195 s against 189. At `2fcaf49b`, 6,000 fresh seeds of `sweep` and 6,000 with overlapping faults had no failure.

## At `b34e2757`

Each seed once for each release build, alternately, on 32 idle AMD EPYC cores. Every promise held in all six runs.

| Seed | Storm p99 at `b34e2757` | At `020da4d` | Calm p99s | Longest without an owner | Failed requests |
|---|---|---|---|---|---|
| 1 | 156 ms | 156 ms | 131 and 133 ms | 0.92 and 0.87 s | 0 and 0 |
| 2 | 154 ms | 141 ms | 132 and 132 ms | 0.95 and 0.93 s | 0 and 0 |
| 3 | 175 ms | 166 ms | 132 and 132 ms | 0.97 and 0.89 s | 0 and 0 |

The median storm p99 is 156 ms for both builds. At `b34e2757` the storm p99 was 13 and 9 ms higher with seeds 2 and 3, and the longest time without an owner was 24 to 76 ms longer with every seed. Three pairs can't tell that from noise: at `020da4d` itself, those two seeds gave storm p99s 9 ms higher in the comparison with `edbfe6c9`. The peers' median CPU time was 200 s against 196.
