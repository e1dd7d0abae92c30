# Reading a role: witnesses, confirmation or a lease

An owner can't know by itself that it has not been replaced, so a linearizable read needs evidence.
Commit `9d98f1f` has all four variants, chosen by `experiment` in a scenario's `[sim]` table.

- **Witnesses.** The caller asks the owner and, at the same time, the nearest other holder.
- **`confirm`.** The owner asks both replicas once for each batch, and answers at the first reply.
- **`lease`.** A confirmation is also a lease of 1 s, which reads renew. A new owner waits that long.
- **`free-lease`.** The owner just answers. That is unsafe, and bounds what any lease could gain.

`role-traffic.toml`, simulated, seed 1: 60 peers, 4,000 requests a second of which 74% are reads, and
the hottest role's owner killed at 12 s. The p99 is that of the median second.

| Variant | Read p50 | Read p99 | Messages | Peers' CPU | Between sites | Longest role gap | p99 from the kill on |
|---|---|---|---|---|---|---|---|
| **Witnesses** | 81 ms | 133 ms | 564,000 | 4.5 s | 87.8 MB | 356 ms | 139 ms |
| `confirm` | 92 ms | 190 ms | 664,000 | 6.2 s | 98.2 MB | 356 ms | 193 ms |
| `lease` | 76 ms | 133 ms | 476,000 | 4.3 s | 80.7 MB | 1,246 ms | 668 ms |
| `free-lease` | 75 ms | 133 ms | 436,000 | 3.9 s | 77.0 MB | 354 ms | 139 ms |

Witnesses stayed. Needing no clock costs 6 ms at the median, nothing at p99, and 15% more CPU than
an owner that just answers. A real lease gets back a third of that CPU and adds 0.9 s to each
failover. Replicas that counted from their last grant could overlap the wait with detection, which
this variant does not do.

The guess was that confirmation would at least save messages by batching. It sent more: even the
hottest role seldom has two reads in one batch, and it asks two replicas where a caller asks one.
Asking one would about level the messages, and leave the second round trip. It might win for one very
hot role on a local network, which was not measured.

Messages, bytes and CPU are totals of the whole run, founding and heartbeats included.
