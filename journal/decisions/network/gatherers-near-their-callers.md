# Gatherers stand near their callers

## The problem

At full size the calm p99 of role requests was 220 to 250 ms, which leaves nothing of the storm's goal of 250. A quarter of those requests were [gathered](hot-roles-by-rate.md).
A gatherer in the owner's site adds the owner's round trip to a replica to the caller's own, where a call that comes alone has its [reply handed over](../roles/reply-handover.md). The limit is that call's 125 ms, and half a batch's interval.

The first comparison had found scattered gatherers slower. It gave them no hand-over, and drew each pair's round trip at random, so no gatherer was near anybody.

## Both designs

`8eb16274` has the loser. These are single simulated runs of `scenarios/hot-regions.toml`, with the p99 of role writes in the sixth second.

| Gatherers | Seed 1 | Seed 2 |
|---|---|---|
| In the owner's site | 209 ms | 224 ms |
| Scattered with hand-over, eight at least | 154 | 175 |
| The same, sixteen at least | 164 | 168 |

Twelve it is, with a batch every 30 ms. Where they were scattered already, in `hot-crowd.toml`, the hand-over alone took the p99 from 256 to 222 ms.
A warm role now saves few packets, about a fifth of its calls' own at 200 a second. Its holders are still spared their callers' handshakes, and replicate in batches.

## The cold start

`hot-busy-hosts.toml` had a worst second of 2.6 to 3.5 s. The trace showed three causes.

- **The surge was missed by a hair.** The first calls come from the nearest callers, at 500 a second, and the bar was 800. The owner next ran 250 ms later. The bar is now 300.
- **That made surges of a few busy callers,** and `hot-crowd.toml` had them already: its second role was gathered though its host coped, and the other roles' p99 was 261 ms for a limit of 170. A crowd's first calls come from different callers, so a surge now needs few repeats, or a late machine. That p99 is 151 ms.
- **Sixty-four gatherers were too many.** Each polls the replicas, looks for a detour and pings, with a handshake. A surge now gets them for four times its first rate.

| Gatherers for the first rate times | Seed 1 | Seed 2 |
|---|---|---|
| 8 | 3.5 s | 3.1 s |
| 4 | 1.9 s | 2.0 s |

A gatherer also sent its count in each interval, even while it had nothing else that it might send. Now that rides along. It gained nothing by itself.
Keeping gatherers from searching for detours in a surge gained nothing, on a run that was good anyway. Keeping them from polling took the reads' p99 from 1.2 to 1.9 s.

## The owner's death

Writes were held for 5.5 s, since the owner's monitor never looked into its silent kernel. A peer said that it was swamped for as long as its lag took to wear off, 8 s after the cold start, and its monitor remembered that for 10 s more.
Shortening the monitor's memory alone changed nothing. Now a peer speaks only of present lateness, and is excused for the 5.1 s that its silence would take anyway. The role waits 1.7 s for an owner, and writes 1.9 s.
A peer that dies while it is late still takes 5 s.

## Ten times the load

One role gets 25,000 calls a second from cold, among 300 such hosts. The first 250 ms alone put 1.8 s of packets in the owner's queue, so runs differ widely.
Gatherers began with 16,384 calls on their way, which is seconds of the owner's work, and every new epoch had all waiting calls consigned again. Now they begin with 2,048, and only a new owner does that.

| | Before | With those two | With all of this page, seeds 1; 2 |
|---|---|---|---|
| Other roles' p99 | 3.7 s | 0.8 s | 1.3; 0.7 s |
| The reads' p99 | 4.2 s | 2.0 s | 4.5; 2.5 s |
| Writes that failed, of 62,000 | 12,200 | 27,200 | 35,400; 17,000 |
| Requests in doubt | 0 | 17 | 1,240; 188 |

So the neighbours gain, and the role serves fewer writes. A first window of 512 failed 41,000.
