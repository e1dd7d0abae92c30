# A replica hands over the reply

A write goes from caller to owner to replica and back the same way: four wide-area trips. Where it is
sooner, the owner also sends the reply to the replica, which passes it to the caller once the record
is on its disk: three trips. In commit `9d98f1f`, `experiment = "no-handover"` in a scenario's `[sim]`
table switches that off.

`role-traffic.toml`, simulated, seed 1. The p99 is that of the median second.

| Variant | Write p50 | Write p99 | Read p50 | Read p99 | Messages | Between sites | Peers' CPU | Longest role gap |
|---|---|---|---|---|---|---|---|---|
| **With** | 83 ms | 137 ms | 81 ms | 133 ms | 564,000 | 87.8 MB | 4.5 s | 356 ms |
| Without | 111 ms | 199 ms | 87 ms | 176 ms | 446,000 | 68.0 MB | 3.8 s | 355 ms |

It takes a quarter off a write's median and 31% off its p99, for 26% more messages, 29% more bytes
and 18% more CPU in a load of role requests alone. It stayed: role writes set the p99 of the main job,
and chunks make nearly all of its bytes. Reads gain too, because a read of a busy role waits for the
writes before it to commit. On a local network nothing is handed over, so nothing is paid.

Messages, bytes and CPU are totals of the whole run, founding and heartbeats included.
