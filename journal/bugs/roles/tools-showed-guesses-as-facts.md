# Tools showed a guess as a fact

**Found by** an independent test of roles, and one that used the product by its manual.

| How it showed | Cause | Fix |
|---|---|---|
| `replay` said "now it does not fail" on the build that failed | The call's journal was cut at 1.5 MiB, and only maps were checked | Such a failure is "not run", as is one whose turn reaches no method |
| `replay` found a difference in a sound method, and a watch sent 30 equal events a second | Both compare text, and hash tables came in any order | The engine writes hash tables sorted by their text (`sorted.rs`) |
| `role show` gave `(1, 2)` as 4294967298 | Keys' types are not stored | Each key is `{"bytes": …, "guess": …}`. Nearly any bytes fit several types, so all are marked |
| A call of over 10 s ended with "no answer from" a healthy peer | The owner was silent until the call ended | It answers a repeat with `Running`, and says why its role has parked a call |

Comparing with sorted names alone would have missed sets, and ignoring the order of arrays would have hidden real changes.

**Cost.** A hash table's entries are written apart and sorted. A slow call gets one small answer for each repeat. Scripts that read `key` from `role show` must read `key.guess`.

**Left.** A table that serde flattens, or that an internally tagged variant wraps, keeps its own order. A caller that goes through a gatherer does not hear `Running`.

**Tests.** `equal_values.rs` in the engine's tests, `inspect/keys.rs`, and two in the peer's `incidents.rs`.
