# A witness's answer was judged as it left

Seed 6 of `scenarios/one-view-takes-over-30-s.toml` reported broken fencing after a change that shifted its schedule: a peer "told a reader that it has sealed generation 8192, after it had sealed 17408".

| Second | At that peer |
|---|---|
| 37.539 | The reader's question arrives, and is answered with 8192. The answer does not leave yet |
| 37.572 | The new owner's seal arrives, and is acknowledged |
| 38.263 | The answer leaves, straight to the reader |

The answer was true at a moment between the question and its return, which is all that a read needs. Waiting for a link is no different from a delay on the way. The check now compares it with what the peer had sealed when the question arrived. Every question that arrived after the seal got 17408.
