# Full size on an ordinary internet

No full-size run had had ordinary packets. We rehearsed by script on 10 and then 100 machines, and then ran 4,000 peers twice on 255.
[The manual](../../docs/performance.md#at-full-size) has the latest runs and the method. Every figure here is from a single run.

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

[Later work](../decisions/network/starved-hosts.md#one-view-after-a-sites-return) explains part of the 7 s to one view.

## Where the simulator disagreed

| It said | Live | Correction |
|---|---|---|
| A site's return costs nothing | Six slow seconds | Shared hosts with 50 µs a packet and 10 ms a megabyte, fitted to the 100 machines, show it at about half its size |
| No request fails after a site's loss on thin lines | Hundreds did | Its loss of power leaves the site's clients connected, and `wan/` cuts them too. Adding a partition shows it |
| Nothing about gateways | They set the p99 of a lone machine's loss, until the load balanced by open requests | None. The simulator has no HTTP |

In the second of those runs a lone machine's loss had a storm p99 of 182 ms and no failure. A rolling restart, a site every 1.5 s at 50,000 requests a second, failed 262 of 4.9 million.
With a rising rate, role requests began to fail at 225,000 a second. At 600,000 the fabric served only about 140,000, and a role was without an owner for 21 s.

## Why not 1,000 machines at first

The simulator did not pass that run. With five peers to a core and 55 µs a packet, the fabric settles at 58% busy, but its first ten seconds collapse, and 280,000 requests fail.
With a cold cache nearly every read moves its body over four hops.

We guessed that overloaded peers made it worse by leaving their trunks, since direct links need handshakes. That was wrong. With 1,200 peers:

| Variant | Failed | Longest without an owner |
|---|---|---|
| As it is | 53,979 | 5.5 s |
| Stay on trunks under overload | 52,107 | 9.7 s |
| And never leave one after a probe | 52,715 | 12.7 s |
| And give each end 150 ms more | 42,984 | 15.1 s |
| And seek no detours, and spare no overloaded end | 147,780 | 72 s |

We concluded that a miss must get cheaper first. [The cause was elsewhere](../decisions/network/starved-hosts.md).

## Large packets

After [the work on starved hosts](../decisions/network/starved-hosts.md) the simulator passed, so we rehearsed on 100 one-core machines: 400 peers in nine sites, 15,000 requests a second, 60,000-byte packets, no loss.
The machines were full, though their peers used a quarter of a core. The simulator gives such hosts large packets, but QUIC cut every body on a trunk into 1,452 bytes.

| Option | Failed | Storm p99 | Median machine, at 10 s and 55 s |
|---|---|---|---|
| QUIC on every busy distant link (`d78d8e35`) | 12,955 | 5.2 s | 99% and 63% busy |
| QUIC with larger packets | Not built. Pacing, the least window and parity all count packets of one size | | |
| **A path with jumbo frames stays on TCP** (about `41c40adb`) | 0 | 364 ms | 50% and 45% |

The two runs had different machines, and other changes lay between the builds.

## 1,000 machines

That did not carry over. `03757745` collapsed from its first second, with no UDP in use. At half the rate it was still saturated, and 9% failed.
The release before trunks had failed 6.8% at the full rate, on other machines and with its links opened beforehand.

| For the mean machine | 100 machines | 1,000, first 10 s | 1,000, last 10 s | 1,000, half the rate, first 10 s |
|---|---|---|---|---|
| MB a second, in and out | 28 | 31 | 8 | 17 |
| Packets a second | 4,100 | 6,700 | 7,600 | 4,700 |
| Requests served, of those offered | All | 69% | 20% | 93% |

On the one machine that we looked into, the hypervisor took 28% of the core, the peers 18%, and the kernel, the tunnels and the provider's agent the rest. Nearly half of one peer's frames were carried for others.
So the collapse feeds itself: as useful bytes fell to a quarter, packets rose. We take those to be requests that cross two or three hops to be refused, and their retries. That is not traced.

**Where the simulator was wrong.** It passed this run with the median host at 70 to 78% in the cold start. It has no stolen time, no gateways, and no cost for a tunnel that has been idle,
and its hosts were fitted to nine sites, where a request takes fewer packets than among sixty. It has not been corrected. Fit it to the table above before trying another design in it.
We also lost five minutes of the 1,000 machines to a script that divided peers among sites otherwise than `init` does. The rehearsals had sizes that divide evenly.

## 255 slower machines

The next 255 machines were 82% busy where the earlier ones had been 61%, and the run was far worse. To tell a regression from slower machines, we founded the fabric again on them with the earlier code.

| | `22c922f8` | `585e861a` |
|---|---|---|
| Failed, of 8.8 million | 5.7 million | 37,546 |
| Storm p99 | 48 s | 5.6 s |
| Longest without an owner | 79 s | 12 s |
| Stolen time, median | 21% | 8% |

So the newer code copes far better with machines that are too slow, and the earlier 273 ms had little room to spare. Stolen time probably rises with the load, so the last row is partly an effect.
