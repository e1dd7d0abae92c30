# The sweeps of `cf93f655`

The release build ran each seed once. No seed had been used before.

| Generator | Seeds | Failed |
|---|---|---|
| `sweep`: the first 10,000 of each 100,000 from 6,000,000 to 6,900,000 | 100,000 | 4 |
| Overlapping faults aimed at one slot's holders | 50,000 | 0 |
| Faults around `declare-lost` | 5,000 | 0 |

No check found a wrong answer, a forked view or an acknowledgement without its bytes. All four seeds fail on `cefdae6a` too. They came too late for a fix to be tried, and each has a `known_issue_` test.

| Seed | What failed | What is known |
|---|---|---|
| 6200988 | Slots kept two holders | [They wait for a dead joiner's grace time](../bugs/repair/third-copy-waited-for-a-dead-joiner.md) |
| 6503273 | A running peer's machine was taken for dead | It was cut off from one of the two others, and two peers had just joined. That costs a failover. The verdict was not traced |
| 6602110 | Ten chunks could not be read back | Four of nine peers were dead for good, and four others had restarted, so views waited. The reads were refused, because "nothing is moving on the line". With the default tuning the run passes |
| 6608849 | 361 chunks could not be read back, and repair had not ended after seven minutes | One of two sites has only TCP, over 280 ms with 2% loss. The reads that the report lists were refused, since the client had too many unfinished. The run passes with the default tuning, and also with UDP |

The last two count as lost in the report, as any chunk does that can't be read. The simulator draws a tuning that no release has, and which of its settings is to blame was not traced. The tests of the last three are in the simulator's `drawn.rs`.

`lanternway.toml`, `pause-storm.toml` and `minority.toml` kept every promise in the simulator at full size. The first had a storm p99 of 154 ms.

On `cefdae6a`, 56,000 seeds of `sweep` had two failures, [one of them still open](../bugs/repair/a-record-waited-for-bodies.md). Of 75,000 with overlapping faults one failed, and of 5,000 around orders none.
