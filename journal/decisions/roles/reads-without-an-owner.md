# Reads without an owner

## The problem

A read [needed the owner](role-reads.md), so a paused or dead one stalled it, though two sound holders had the state. With one peer in fifty paused
(`few-pauses.toml`), the p99 of role reads was 1.0 to 1.2 s. In the second in which a site lost power it was 460 to 530 ms.

## The rule

One replica runs the method at its last record. The result counts if a quorum of trusted holders, in one epoch and all asked after the read began, had that
record on disk under the seal of its own generation, and had no later one. The first half commits the record, as an owner's count of acknowledgements would.
The second makes it current. A replica may give the halves in two answers, so a poll ends while writes go on.

A replica that is behind pulls from the one ahead, answers at once, and is asked again. That keeps no state for a reader, and costs a round trip in a rare case.

Each clause has a schedule in `model/ownerless.rs` that goes wrong without it.

| Without | What happens |
|---|---|
| The sync | Two replicas answer, lose power, and the record is gone |
| The joint quorum | A record that only the old holders have is read during a move |
| The seal | Two replicas share a record under a later seal, and the new owner's log replaces it |
| Trust | A rolled-back replica and a lagging one agree on a stale state |
| "No later record" | The replica that missed a write answers first |

A replica whose build lacks the method, or can't read the state, gives no result, and the other runs it.

Histories alone caught two of the six planted bugs in 1,000 seeds, since the others need a failover at just the right moment. So the simulator also checks each
poll's quorum against the replicas' frames, and each answer against the disk.

## Always, or when the owner is late

`6ebea25` has both; `--bug reads-always` polls the nearest two holders for every read. Simulated, seed 1.

| Scenario | Variant | Read p50 | Read p99 | Worst second | Messages | Peers' CPU | Between sites |
|---|---|---|---|---|---|---|---|
| `role-traffic.toml` | **When late** | 82 ms | 139 ms | 157 ms | 1.26 million | 11.8 s | 95.6 MB |
| | Always | 82 ms | 285 ms | 293 ms | 1.31 million | 12.1 s | 93.4 MB |
| `few-pauses.toml` | **When late** | 82 ms | 170 ms | 291 ms | 21.5 million | 429 s | 85.9 GB |
| | Always | 79 ms | 290 ms | 338 ms | 21.7 million | 431 s | 85.8 GB |

The nearest two were expected to be clearly sooner than the owner and a witness. They gain 3 ms at most. A busy role's logs seldom end at the same record,
so its reads take a second round. Polling only when late leaves a calm read's frames as they were.

An owner is late after its own round trip and the caller's to the nearest replica, which bounds a reply that waits for a commit and is handed over.

On seeds 2 to 5 of `few-pauses.toml` the p99 of reads is 183 to 203 ms, and on the ordinary network 216 ms (seed 1). Single seconds reach 1.3 and 2.0 s on two seeds,
probably where two holders of a busy role are paused at once. Live, cut to 100 peers and 1,500 requests a second on a loaded machine, it was 189 ms. No generation changed.

## Not built

While a new owner seals, no record is firm, and reads wait for it. A replica could remember that it had its record before that seal. `lanternway.toml`, cut to 19 s,
has 244 ms in its worst second without this. A busy owner's reads are [gathered](../network/gathering-callers.md) rather than polled, since a poll of a busy role costs more than a read.
