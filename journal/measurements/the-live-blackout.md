# The live blackout

The first prototypes took a simulated blackout from 17 failing seconds to 3, and gained almost nothing on nearly full live cores. This is why, and what the live rig shows of the changes that followed.

```sh
taskset -c 0-3 selvedge run scenarios/live-blackout.toml --json
```

136 peers and 17 clients share four cores. All lose power at second 14, and start again from 22 to 26.5. At 1,300 requests a second the calm load takes 48% of the cores, and at 2,600 it takes 67%.

## Where the cores went

This is `perf` on a release build of `09df9cfb`, at 1,300 a second, in one run. The cores were full for 12 s from the first start, which is 48 core-seconds. Calm load would take 24 of them. The parts are rounded, and overlap a little.

| Core-seconds | For |
|---|---|
| 8 | Clients that polled their stuck operations. While all was down they took 2.8 cores. Failed dials were under 1% of that |
| 7 | 9,200 handshakes, which is every pair of peers. Half is cryptography |
| 4 | Frames on those links, at 30,000 to 57,000 segments a second, for 6,000 in calm. Until a view lists their keys, peers have no datagrams |
| 3 | 136 starts of 22 ms, mostly page faults. Four peers on a core would pay 0.1 s |
| 1 | Making the new heaps' pages huge, 4 s after each start. Another run had 2.3 |

**So a recovery has a fixed cost of over 20 core-seconds, and only idle time pays it.** The fuller the cores, the longer it takes, whatever order the requests are served in.
The load generator lagged by 1.3 s, and by 2.4 s at the higher rate, since it shares its threads with the clients.

Two waits were the same at both rates, and so were not for the processor: the last view came 3 s after the one before, and half of the peers were ready 10 s after that.

## Wrong guesses

- **That votes and seals lacked a share of the loop.** [They have one](../decisions/network/control-first.md), in the simulator too.
- **That a peer's start, or a failed dial, was dear.** Neither was changed.
- **That the simulator charges a link's frame rightly.** It charges one packet, as for a datagram. Live, 46% of the segments are bare acknowledgements, so such a frame is 1.85.

## On the way

Single runs on four cores of a shared machine. Failures include the stranded. A second fails if over 1% of some kind does.

| Build | 1,300: failed; the last failing second | 2,600: the same | Half are ready at |
|---|---|---|---|
| `09df9cfb` | 8,909; 33 | 30,483; 35 | 42 |
| `5f529470`, a development build: callers start slowly, and don't poll | **10,317;** 27 | 23,634; 30 | 42 |
| `9bebc646`: quicker comparisons, fewer pings on links, and reads don't wait behind roles | 8,002; 27 | 19,886; 27 | 34 |

The slow start alone failed more at half load, all of them chunk reads, while cores stood idle. Those kept pace with the roles, which had no owners yet. A waiting client fell from 16% of a core to 4%.
The last row shared its cores with a compiler at low priority.

`458b6cf9`, run in the same way, failed 8,229 and 22,085, and no second after the last start. At the higher rate half were ready only at 41.5, which was not traced.

## Beside the last release

Both builds came from `cargo install`, and took turns on a virtual machine of 32 EPYC cores that ran nothing else. The two rates ran at the same moment, on four cores each. Each cell has seeds 1 to 3. No promise broke.

| | 1,300 a second: `582652bd` | `5b5b540d` | 2,600: `582652bd` | `5b5b540d` |
|---|---|---|---|---|
| The last failing second | 30, 29, 28 | None | 30, 32, 29 | None, 22, none |
| The last with a p99 over 1 s | 33, 32, 30 | 29, 30, 29 | 33, 35, 32 | 29, 31, 29 |
| Failed, the stranded apart | 787, 1,084, 751 | 0, 0, 0 | 2,943, 4,919, 3,119 | 0, 208, 0 |
| **All that failed** | 5,819, 6,068, 5,662 | **6,631, 6,825, 6,315** | 16,121, 17,170, 16,219 | 15,016, 16,104, 15,078 |
| Longest without an owner, s | 10.3, 10.5, 9.5 | 5.6, 6.2, 6.4 | 10.4, 12.6, 10.4 | 6.1, 6.1, 6.3 |
| Clients' CPU seconds | 34, 30, 30 | 17, 18, 17 | 48, 45, 42 | 26, 28, 25 |

**The failures have mostly been moved, not removed.** New requests go first, so more of those that were made in the outage run out of time. In all, 12 to 14% more fail at the lower rate, and 6 to 7% fewer at the higher.
On the shared machine the rise was in chunk reads: 5,129 of the stranded failed, and 3,092 before. These cores were quicker than those, and no rate was tried that keeps them nearly full in calm.
