# Overload: who refuses, and when

## The problem

Every queue had a bound, and we took that for protection. The first run at twice the capacity showed
otherwise. The bounds were thousands of requests, which is seconds of work, and heartbeats waited in
the same queue. Overdue requests were hedged and resent, peers were taken for dead, and activations
added to the load. The fabric did not recover when the load fell back.

| Scenario, seed 1 | Served a second, before | After | Before, it also had |
|---|---|---|---|
| `overload.toml` | 7,740 | 13,630 | 1,068 generation changes; 104 a second served 10 s after the overload ended |
| `overload-disks.toml` | 2,600 | 5,560 | Refusals only after 10 s |
| `overload-links.toml` | 294, falling to 180 | 355 | 3,877 unknown outcomes, and a read-back that timed out |
| `overload-live.toml`, on one shared core | 11,100 | 24,300 | 14,948 unknown outcomes; 348 MB against 163 |

## Options

| Option | Verdict |
|---|---|
| The peer refuses what has waited too long | Not enough alone. In the simulator's costs, a refusal takes half the processor time of a small read. At twice the capacity that leaves nothing for work. This is arithmetic, and was not run. |
| A window for each caller and peer, as in TCP | Not built. With 4,000 peers a pair exchanges less than one request a round trip, so there is no window to shrink. A write could also be let in by one holder and not by the others. |
| **Random priorities, and a bar on every frame** | Built. The caller refuses for free, and all holders of a chunk turn away the same writes. In `overload.toml` peers refused 32,507 requests, and callers 209,702 operations. |

The adapters say only when a frame arrived and how many bytes wait on its link. A standing queue is
no proof of overload, since a file upload with a fixed window builds one too. So 128 operations of a
caller wait their turn, and only the rest are refused.

## What went wrong on the way

- **The first scenario for links filled the disks instead.** The bar never rose, because the
  processor was idle. Reads now have a limit that follows the disk's measured pace.
- **With that limit, reads were still refused only after 10 s.** A read needed all three holders to
  be busy at once, and the first one's "50 ms" had run out before the third answered.
- **The hedge's slack was meant to grow under load,** and grew too slowly to matter. Hedges against a
  peer that is still answering are now rationed to one read in 32. With nothing else changed for that
  case, reads served from full disks rose from about 2,600 to 3,550 a second.
- **The same slack grew when it should not.** A peer that woke from a pause answered all its pings,
  seconds late, and each answer widened the limit on the next. A lightly loaded caller then hedged
  seconds late in the next wave of pauses. With 600 peers and 600 requests a second, the p99 of chunk
  reads was 1,184 ms. It is 207 ms now that pings don't count. Busier callers had hidden this, by
  washing the samples out.
- **Live, a long round passed for a pause,** which excused the queue, and the bar moved once a round.
  It now moves by elapsed time.

## Steering the bar

The share that is let in is divided by about 1 + 2 × the growth of the wait + 2.5 × its excess over
25 ms × the time passed, all in seconds. It rises ever faster while there is no queue.

| Variant | `overload.toml`, served a second |
|---|---|
| Linear steps with a cap on each; raised after three periods over 100 ms | 13,690 |
| The same, not raised further while the queue shrinks | 13,400 |
| That, with symmetric steps and raised sooner | 13,170 |
| **Symmetric steps, raised sooner, and callers patient with a peer that has a bar** | 13,630 |

The guess was that winding up during the onset caused the dip in the first seconds. Preventing it
kept the queue long, and lost more. The first and last variants are level here. The last stayed for
the harder cases: 7,180 against 5,740 a second at ten times the capacity, and 9,270 against 8,790 with
120 slow peers.

What limits it is dead time. Requests sent before callers knew of the bar are already in the queue,
and refusing them takes the time that serving them would have needed.

## Live peers hid their queue

The first live run served 85% of its peak, on a core that other programs also used. On an idle machine that
figure did not come back, but another fault showed: under half of the chunk reads were served, and up to 92% of the
role requests. Reads from the page cache wait in the event loop, 8 MiB to a round, and admission saw only how long
frames had waited. So the disk's limit refused them, at each of three holders in turn, and the bar stayed low.
Now a frame counts as having waited as long as the oldest such read.

Four peers on one core of an idle EPYC VM, three runs, with the rows side by side in each:

| Offered a second | Served | p99 of the served, s | Share served: chunk reads, role requests | Largest peer, MB |
|---|---|---|---|---|
| 38,000 | 34,586, 35,721, 36,332 | 0.33, 0.31, 0.30 | | 58 to 62 |
| 64,000, before | 32,101, 34,009, 36,082 | 1.41, 1.21, 1.55 | 45 to 48%, 66 to 92% | 87 to 126 |
| **64,000, after** | 32,485, 35,107, 36,826 | 0.51, 0.48, 0.46 | 53 to 60%, 50 to 57% | 64 to 65 |

The guess was that the refused reads cost throughput. They cost 1 to 3%, and what they did harm was latency and fairness.

## The rules in detail

- A refusal comes with a time to retry of under a second.

| Bottleneck | Response |
|---|---|
| A peer's processor | Once frames wait over 100 ms, the peer sheds a share of requests |
| A machine, by the packets of many callers | The peer asks for [fewer packets](../../../docs/overload.md#crowds), and sheds only if that is not enough |
| A site's processors | Its callers send most misses [round the cache](../../../docs/cache.md#how-a-read-uses-it), and on a lossless path round the trunk's near end |
| A disk | The peer queues only the reads that it can finish in about 200 ms |
| A link to a reader | The peer reads no more chunks for that link until it drains |
| A site's line | Chunks queue at the caller, and then are refused: "the line to or from the chunk's holders is full" |

- Each operation draws a random priority. A peer tells its callers the lowest priority that it takes, so they don't send what it would refuse. A read tries the other holders first, and a write that may have begun is carried through.
