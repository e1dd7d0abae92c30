# Hosts that are short of CPU

## The problem

On 1,000 simulated one-core machines, Lanternway settled at 58% busy, but its first ten seconds collapsed and 280,000 requests failed.
We suspected a few hosts: the ends of the largest site's trunks, and the homes of hot chunks. **That guess was mostly wrong.** A throwaway tally
of each host's packets, bytes and handshakes by kind of message showed the *median* host above 80%, and much of that was work that the cold start had made for itself.

| Share of the CPU in the first two seconds, 800 peers | Before | Now | Why |
|---|---|---|---|
| Pings and pongs, with their handshakes | 21% | 5.5% | Each peer measured each site through its trunk, and pinged both local ends of each trunk |
| Ends taken for silent, in the whole run | 22,239 | 2,699 | An end had 20 ms beyond its round trip. What it held was sent again, often on a new link |

## What changed

| Change | Reason |
|---|---|
| A pong tells of all far sites, and the router takes its distances from there | A site measures each distance once. Near sites are not passed on, since old word could keep a trunk from opening |
| Trunks are dealt out in strides | Hashing gives some peers several and others none. The price is that a removal, or growth by an eighth, moves a site's ends |
| Timeouts allow for a delay that two near peers show | A moving average was tried first. A peer gets too few pongs for one to rise in time |
| Callers of a busy site send misses round its cache, and on a lossless path round its near ends | A miss pays for its body seven times, and then three |
| Above 1,024 peers, overload moves no frame onto a new link | The handshakes fell on the hosts that were overloaded |

Each cell is one run, with the costs of `lanternway-shared-hosts.toml`. The changes within a column were not measured apart.

| | `22c922f8` | The first two, and the moving average | All |
|---|---|---|---|
| 800 peers: p99 of the first 6 s | 1,174 ms | 500 ms | 344 ms |
| 4,000 peers: failed in the cold start | 280,000, in an earlier run | 3,777 | 0 |

The last rule first began at 512 peers. With 560 at four times the load it refused 15,934 requests, against 3,584 before, since a busy client there
uses each link often. We have not measured where the two ways meet.

With 1,100 peers on three-core hosts and an ordinary internet, offered 1.5 and then 4 times the load from cold, failures fell from 68,659 to 21,689, and the first three seconds served half as many again.
But that run had six views, where the old build had none, and both were still working off their backlog 3 s after the load fell.

At full size, with the loss of the largest site:

| Scenario | Failed | Storm p99 | Without an owner | One view |
|---|---|---|---|---|
| `lanternway-shared-hosts.toml`, seed 1 | 0 | 243 ms | 1.3 s | 3.5 s |
| The same, seed 2, on a slightly earlier build | 0 | 289 ms | **3.2 s** | 1.0 s |
| `lanternway-ordinary-hosts.toml`, seed 1 | 0 | 202 ms | 1.2 s | 0.7 s |

Seed 2 misses the 3 s. Its view took 1.8 s, while the proposer's host was overloaded, probably by the links of those who reported the loss. One role took 1.5 s more.
On the same one-core hosts, a pause storm cut to 30 s failed no request and made no view. A minority's cut of 22 s broke no promise, and its longest gap was 5.5 s.

**One machine with no room to spare still collapses.** We simulated `ordinary-internet.toml` on eight cores that its calm load keeps 80% busy. The cold start now passes, and failures fell from 21,428 to 9,561.
But after the site's return the machine stays full to the end: anti-entropy takes a quarter or more of it, and reads that queue are refused. Slowing anti-entropy tenfold on starved peers
took a later build from 7,718 failures to 5,678 without ending that, and was dropped.

Not built: several trunks for a busy pair, and ends weighted by load. With trunks dealt evenly, the run passes without them.

## One view after a site's return

The live run took 6.9 s. The events of a sample of its peers show two parts.

- **2.9 s until the last view.** Views came a second apart, since the call for votes on a return was spread over 1.6 s to spare a shared disk. It is now spread over twice what the last
  call to all groups at once took. With 4,000 simulated peers, light load and an ordinary internet, one view took 2.9 s before, and 0.5 s after; the last view came 1.1 s after the last start.
- **4 s for a straggler** that was not in the sample. The sampled peers had the last view within 0.7 s. Those of the returning site took 7 to 14 s to be ready, so we suspect a starved machine. That is not shown.

## A rolling restart

All the live run's sampled failures came from one client, whose machine was busy for seconds after its peers had restarted. It took its queue of reads for a full line, and refused them.
A caller now refuses no queued read while its own site starts. The simulator did not reproduce those failures, so only a live run can confirm the cure.

It did reproduce the 3.1 s without an owner, with 700 peers and a site every 1.5 s. The proposer's own stop ran out of its 1.5 s, and the next rank waited for it as for one that is slow.
A stop now waits 4.5 s in a large fabric. With the other changes, the longest gap fell to 2.2 s.

## Seed 24,885,546

Over 100 peers dialled one peer of a starved host within seconds, because it had become an aggregator. A site took the first ranks back as soon as its last member was up.

| Added in turn | One view after: that seed, and the median of six |
|---|---|
| Before | 41 s, 34 s |
| The sites that have been quiet for longest go first | 29 s, 30 s |
| A starved peer opens no links to aggregators ahead of need, and spares are not kept warm under overload | 27 s, 28 s |

**Two of the six still miss the 30 s,** with 31 and 34 s, and the seed itself has taken from 27 to 32 s on later builds. Late peers are still marked down and come back, and each such view costs a slow host half a second.
