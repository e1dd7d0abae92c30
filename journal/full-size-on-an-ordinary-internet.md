# Full size on an ordinary internet

No full-size run had had ordinary packets. We rehearsed by script on 10 and then 100 machines, and then ran 4,000 peers twice on 255.
[The manual](../docs/performance.md#at-full-size) has the second run and the method. Every figure here is from a single run.

## A returning site

On 100 one-core machines with 400 peers, the loss of a site cost under a second, and its *return* cost six. Nearly all the slow requests were that site's own.
The first peers to be admitted were, by hashing over those that were up, the ends of all its trunks and the homes of all its chunks, while they still opened links and caught up.

| Option | Verdict |
|---|---|
| Ends and homes only among settled peers | Not built. Probation lasts 20 s, and the first to settle would take everything in the same way |
| Cap each peer at a few times its share | Not built. The peers are starved by their own start, so even a fair share is late |
| **Slow start: for 5 s the site's clients do without it** | `5fca4fe` |

Simulated on such hosts, the worst second of the return fell from 1,877 to 399 ms with seed 1, and from 572 to 362 with seed 2.
On a thin line the cache is worth more than the spared CPU, so a congested caller still uses it (`216ed5f`).

## Two runs on 255 machines

| | `b3bbccc`, with counters | `4e6a905` | Target |
|---|---|---|---|
| Storm p99 | 903 ms | 273 ms | 350 ms |
| Failed | 1,511 | 1 | None |
| Longest without an owner | 2.2 s | 1.2 s | 2 s |
| One view after the return | 6.4 s | 6.9 s | 5 s |

The first run had slow start, and still nearly every request of the returning site took seconds. Two things changed before the second, so we can't say how much each gave.

- **Our load generator made a storm of its own.** Some 22,000 HTTP requests had waited for the dead site, and dialled its closed ports every 50 ms once its machines were back.
  Its clients lagged by 1.06 s. A gateway that fails now rests, as behind any load balancer (`eb98810`), and the lag was 61 ms. So part of the gain is the test's and not the product's.
- **Late requests stood ahead of fresh ones.** After an outage, a caller's queue of chunks held ten seconds of them, and new reads were refused as if the line were full.
  Fresh ones now go first. In a simulated cut of a thin line, failures fell from 463 to 2 (`216ed5f`).

[Later work](starved-hosts.md#one-view-after-a-sites-return) explains part of the 7 s to one view.

## Where the simulator disagreed

| It said | Live | Correction |
|---|---|---|
| A site's return costs nothing | Six slow seconds | Shared hosts with 50 µs a packet and 10 ms a megabyte, fitted to the 100 machines, show it at about half its size |
| No request fails after a site's loss on thin lines | Hundreds did | Its loss of power leaves the site's clients connected, and `wan/` cuts them too. Adding a partition shows it |
| Nothing about gateways | They set the p99 of a lone machine's loss, until the load balanced by open requests | None. The simulator has no HTTP |

## Why not 1,000 machines

The simulator does not pass that run. With five peers to a core and 55 µs a packet, the fabric settles at 58% busy, but its first ten seconds collapse, and 280,000 requests fail.
With a cold cache nearly every read moves its body over four hops.

We guessed that overloaded peers made it worse by leaving their trunks, since direct links need handshakes. That was wrong. With 1,200 peers:

| Variant | Failed | Longest without an owner |
|---|---|---|
| As it is | 53,979 | 5.5 s |
| Stay on trunks under overload | 52,107 | 9.7 s |
| And never leave one after a probe | 52,715 | 12.7 s |
| And give each end 150 ms more | 42,984 | 15.1 s |
| And seek no detours, and spare no overloaded end | 147,780 | 72 s |

We concluded that a miss must get cheaper first. [The cause was elsewhere](starved-hosts.md).
