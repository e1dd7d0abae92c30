# A role is hot by its rate, and everybody is told

## The problem

At full size on rented machines, two roles had 89% of the failed role requests. [Gatherers](gathering-callers.md) were in use, yet the hottest owner got 6,000 frames a second.
A caller turned to one after three signs of overload within a second, and forgot in 2 s. Of 5,000 callers, a client asks the hottest role twice a second, and a gateway every 8 s. So most can never turn. That is arithmetic, and the old build's callers were not traced.
In [the model](../tools/one-core-hosts.md) the hottest role had the most failures too. The traces below are of the new rule's own first failures.

**The limit.** A call that comes alone costs its owner about 3.3 packets, so 2,500 a second are 8,000. A core with 30% to spare pays for 3,000 at 100 µs, and should see half of that.

## The design

- **The owner measures.** A role is hot at 200 calls a second from 128 callers, while frames wait 0.4 ms for the processor. It cools after 10 s under half of that, or a minute of room.
- **Everybody is told,** through three neighbours, one peer of each site, its fellows, and the clients that follow views there. Holders tell those who still come.
- **There is a gatherer for each 200 calls a second.** Together they send 400 to 800 batches a second, aimed at the same moments by the wall clock. The owner replicates at most every 10 ms.
- **Late answers space the batches,** and a late owner shrinks the window of calls. An excess that has lasted 4 s is refused at the gatherer.

This deletes the callers' streaks, and the send interval that an owner kept for its gatherers.

| Way to tell | Verdict |
|---|---|
| Answers alone | Not built. 4,000 gateways would each send one call, for 8 s and more, and the answers pass the full queue |
| The view | Not built. It takes half a second at best, changes a stored format, and its request passes that queue too |
| A tree of packets | Kept. It costs about 5,000 packets for each word, and is repeated every 17 s |

## Where gatherers stand

`scenarios/hot-busy-hosts.toml` without its fault: 1,000 clients and 1,000 gateways, 2,500 calls a second from cold. Single runs on seed 1.

| Gatherers | Failed | Median read; write | p99 of writes in the ninth second | The busiest host's packets a second |
|---|---|---|---|---|
| In the owner's site | 0 | 188; 194 ms | 285 ms | 1,290 |
| Scattered, and each caller takes the nearest | 0 | 214; 221 ms | 306 ms | 1,297 |

The owner's site wins, since no request goes out of its way, and a read waits for the next commit anyway. But a site has only so many machines, so both stay: scattered ones take over when each would get more than 400 calls a second.
Two levels were not built. A site sends 42 calls a second, about one for each batch, so a first level would merge nothing. Aiming the batches was not measured by itself.

## What went wrong on the way

Each row is that scenario, or `hot-owner.toml`, with the mends above it.

| Seen | Failed | Mend |
|---|---|---|
| The owner wanted 128 callers and two spans before it was sure. It ran once at 0.1 s, and next at 0.7 s | 61% | 24 calls are a *surge*. It gets 64 gatherers until its rate is known |
| The one neighbour that was to spread the word was swamped too | 63% | Three do, and clients are told as they begin to follow |
| Each cold client pinged the holders to measure their sites, as many packets as the calls | Then 0 | It pings any peer of the site. The scenario's `keep_links` went from 5 s to the rig's 15 s at the same time |
| On a later base, the gatherers kept the collapse going: 2,000 polls a second at each replica, repeats of calls, and a backlog taken for a new surge | 16%, then 0 | Batches are as far apart as answers are late. A request keeps its gatherers, and only one in 32 goes round them |
| With dear handshakes the owner took calls in too slowly to see a surge, and the first seconds' p99 was 4 s | 0 | A lower rate will do once frames wait 10 ms. It is 1.2 to 2.2 s, against 1.7 s before |
| At ten times the rate the owner was marked down, and 83% of writes failed, nearly all in doubt | 23%, then 16% | The window follows the owner's lateness |
| That window refused a failover's backlog | 0.5%, then 0 | It has a floor of 2,048 calls |

## Live, on one machine

`bench/hot_role.py` has 40 clients ask one role 2,500 times a second for 12 s, while each holder has a CPU quota. These are single runs on a busy machine. The old build is a release, and the new one is in the dev profile.

| Quota, in cores | Build | Failed | Median; p99, ms | Cores that the three holders used |
|---|---|---|---|---|
| 0.1 | `8bcc9870` | 0 | 57; 119 | 0.099, 0.076, 0.073 |
| 0.1 | This | 0 | 48; 235 | 0.089, 0.049, 0.045 |
| 0.05 | `8bcc9870` | 0 | 168; 354 | 0.050, 0.049, 0.049 |
| 0.05 | This | 0 | 108; 345 | 0.049, 0.037, 0.046 |

The new p99 at 0.1 is the surge's two seconds, and is about 85 ms after them. **The rig does not show the collapse.** On loopback the sender pays for a packet, and 40 busy callers are the case that the old rule handled.

## What stood in the way

[Gatherers have since moved near their callers,](gatherers-near-their-callers.md) and that page takes up each of these.

- **A cold start.** Each client's first call goes straight to the owner. The worst second's p99 is 2.3 to 2.9 s in this model, whose waits are three times too long.
- **The owner's death** fails nothing, but writes wait 5.7 s. The view that marks it down takes 5.1 s of that, and the next owner 0.5 s. Reads go on within about a second.
- **At ten times the rate** nobody is marked down. 99.7% of reads are served, with a p99 of 3.9 s, and about 3,000 of 7,800 writes a second. Half of the others are refused, and half end in doubt or fail at gateways.
  Other roles' p99 is 1.8 s and not the 0.36 s that they have at the usual rate, though the next two roles are then hot themselves.
- **Gathered calls lose the replica's direct reply.** In `hot-crowd.toml` the second and third roles are now gathered too, and the other roles' p99 went from 148 to 189 ms, past that file's limit of 170.
- Messages between roles and arguments over 4 KiB are still never gathered, and a fabric with no machine beside the holders has no gatherer.

## A surge that was missed by a hair

`hot-crowd.toml` began to fail after unrelated changes had shifted its schedule. Its hottest role's callers repeat, so they made a surge only once a call had waited 50 ms. The owner took a turn with waits of 43 ms, let it pass, and was then starved.
The builds before and after those changes found the surge 90 to 470 ms into the load, on eight seeds each. The bar is now `BUSY`, 15 ms. These are the first 3 s, on seeds 1 to 5.

| Bar | The worst second's p99, ms | Surges |
|---|---|---|
| 50 ms | 929, 721, 454, 590, 889 | 1 |
| 15 ms | 344, 721, 454, 590, 288 | 1 |
| 5 ms | 281, 266, 496, 268, 296 | 2 or 3, so roles whose hosts cope are gathered |

An owner whose last turn before it starves has shorter waits still finds the surge late. So the whole scenario on seed 2 has a p99 of 442 ms with either 15 or 50, past its limit of 400. The rate since the first call, with repeats, might tell sooner, and was not tried.
Of seeds 1 to 6, four now meet the scenario's limits, where two did. Seed 6 misses them with either bar, and is worse with 15 ms: it has a second surge, and the other roles' p99 is 230 ms for 162.
