# Delay that wanders throttles a link

**How it showed.** While repair's flow control was being measured in the simulator, a preload failed with "the fabric stopped answering". The path had a round trip of 40 ms, and 80 ms of jitter each way. Release `020da4d` fails there too.

**Cause.** It is a crawl, and no deadlock. Parts still moved on every path, at about 50 kB/s, which is the QUIC controller's least window of four packets a round trip. Many writes share that, so one site finished none for 103 s, and the preload gave up.

The controller allows for as much jitter as delay falls within one round trip. This delay wanders more slowly, so the rest probably passes for a queue. The controller's own state was not traced.

| Path, with lines of 20 Mbit/s | Seconds to store 30 MiB, seeds 1 to 12 |
|---|---|
| 40 ms, with 30 ms of jitter | 14 to 16 |
| With 50 ms | 15 to 26 |
| With 80 ms | 53 to 140, and one gave up |
| With 80 ms, and TCP only | 20 to 29 |
| A steady 200 ms | 16 to 20 |

**Mended** [later](../../decisions/network/one-delay-and-a-callers-window.md#delay-that-is-no-queue).

With 120 ms of jitter, one of two seeds also failed as "repair has stalled". That was not traced.

On live peers, with a delay drawn anew every 50 ms from the same range, a refill of 24 MiB took 181 s, and 27 with no jitter. Every read and write succeeded.
