# A slow host sheds sooner, and more

## The problem

At full size, the 47 machines that lost most time to their hosts shed a third of their cache reads, and no trunks or roles. They passed 95% of the packets of the others, and their own clients failed.
A peer [reported its strain](returns-and-slow-hosts.md) after three seconds in which frames waited 20 ms. Its roles left only at 150 ms, if no other holder was late and it had no crowd.

Those machines' peers were runnable but waiting for about half of the time, which is about 1 ms for each wake-up, and the stolen time comes on top. The idler half had 0.06 ms. We infer that frames waited a few milliseconds, far under the bar. That wait was not recorded.

## What was tried

These are single runs on seed 1 of `scenarios/one-core-hosts.toml` at half size: 140 hosts, of which seven lose 45% of their time. The first seconds are chaotic, so small differences mean nothing.

| Each row adds to the one above | Failed | Role writes' p99 in the last second | Longest without an owner |
|---|---|---|---|
| With hot roles bounded | 1.15% | Over 1% failed | 0.3 s |
| A wait of 3 ms for 2 s is a strain, and trunks' ends move too | 0.69% | 5.2 s | 0.2 s |
| Roles leave a host whose frames wait 15 ms for 4 s | 0.25% | 251 ms | 2.5 s |
| No pings or searches for a strained peer, on a later base | 0.90% | 276 ms | 0.9 s |
| 3 ms must last 4 s, 15 ms 2 s, and 45 ms one | **0** | 250 ms | 1.7 s |

- **A warm role keeps a slow host full.** About 100 calls a second are too few to gather, and shedding reads was not enough. The old guards kept such a role for good: a full host always has a crowd, and among a dozen roles some fellow is always late.
  Now most fellows must be late to keep them. The guard against crowds dates from a hot role that swamped its next owner, and [gatherers](hot-roles-by-rate.md) now follow the role.
- **One low bar for all was wrong.** At a cold start many hosts are a little late for two seconds. They took the sixth of the fabric that may be listed, and the hosts that were full found no place. So the fuller host reports sooner.
- **A drowned host was kept so by searches.** In 3 s it got 469 probes for detours, against 456 calls and queries.

## What stands in the way

- A full host still needs two to three seconds to be listed, and the worst second of a cold start has a p99 of 3.4 s.
- The sixth fills up on hosts that are 67% busy. The median chunk read went from 35 to 43 ms.
- A role that leaves a full host waits up to 2.5 s, since that host is slow to hand it over.
- Copies, beats and the host's own clients can't move.
- A queue before the kernel's stamps counts only by the waits that come with it.
