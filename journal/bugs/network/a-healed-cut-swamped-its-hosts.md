# A healed cut swamped its hosts

**How it showed.** At [full size](../../measurements/where-the-time-goes.md#the-other-failures), over 1% of requests failed for 10 s after a third of the sites had been cut off for 12 s. 280 machines of one core failed 13%, and had not recovered 18 s after the heal.

## What the machines' records said

- **TCP's back-off was the first guess, and is not the cause.** Links break after 5 s and dials after 3.5 s, so none lives through the cut. The median peer behind it had the majority's views within 0.3 to 0.8 s of the heal.
- Most of those peers were up again only after 5 to 8 s, and roles got owners until 11 s after the heal.
- A peer had dialled 464 times, against 56 in the main job, and held 388 links, against 137. It still had 18 detours in use, where no link was cut.
- From 8 to 13 s after the heal, machines passed half their usual bytes and had idle time again, and still their clients refused requests.

The simulator's 144 peers had shown none of it. `one-core-long-cut.toml` does, with 248 peers in 30 sites that take the branches of 4,000. With 528 in 60 sites, failures last the same 10 s as on the machines.
Charging each frame's processor time to its kind and way, by the second, showed three causes.

## The causes

1. **The backlog went at once.** Ten seconds of requests wait at the heal. They have left the caller's window, and the retry budget allows each of a host's five callers 200 a second, where the whole host makes 150. Hosts were full, so windows closed, and it was the new requests that were refused.
2. **A closed window stayed closed.** An operation kept its place for eight times the usual time, which stragglers had raised to seconds. A window that had shrunk to a few places then sent next to nothing for 3 to 4 s, while hosts were a fifth to two fifths idle. Its queue was then refused.
3. **What the cut had taught outlived it.** Behind a cut every trunk's end is silent, so a process dials each peer itself, and seeks a detour to each. All dials that waited came through at the heal, with about two fifths of all hosts' time in that second. Then each doubted link began a search, whose forwarder often beat the dial. Each answer to a peer that was still marked down needed a link too.

## The mends

- A caller whose operations have lately run out of time lets those older than 3 s send by turns, the youngest first. The turns are as far apart as other work that can wait, so a prompt host loses nothing.
- A tight window holds a place for eight times the time that it steers for. An operation that waits for a view, and has sent nothing, holds none.
- A process of a large fabric that has sought eight members in vain, with no echo between, is *cut off*. It then runs two searches, not 16, and dials for reads by turns. The first echo ends that, and all its doubts with it.
- A peer that is marked down is answered by datagram, if no link to it is open.

| Simulated | Failed, the stranded apart | Over 1% of a kind fails until, after the heal | Detours found | Longest without an owner, s |
|---|---|---|---|---|
| 248 peers, before | 3,083 | 6 s | 3,106 | 5.7 |
| After, seeds 1 to 3 | 3,239; 2,930; 3,304 | **0 s** in each | 494 (seed 1) | 13.7; 4.4; 4.9 |
| 528 peers, before | 32,237 | 10 s | | 8.2 |
| After | **6,708** | **4 s** | | 8.7 |

The 13.7 s are [another bug](a-busy-peers-lag-never-wore-off.md), which was mended after these runs. [Rented machines](../../measurements/where-the-time-goes.md#one-core) then failed requests for 13 s after the heal.

**The price.** Where hosts stay busy, requests that were made in the cut now fail in place of later ones. With 248 peers as many fail as before, but all of them are from the cut. Requests that are made in the first four seconds after the heal still take up to 4 s, and 8 s with 528 peers.

**Live,** 54 peers in six sites had real packets dropped for 12 s, at 1,200 requests a second, in the dev profile on four cores that tests also used. These are single runs. The p99 was under a second from 4 s after the heal before, and from 3 s after.
Neither failed a request that was made after the heal. Of those made in the cut, 831 failed before and 1,232 after, the stranded included.

## Each by itself

These are single runs of the 248 peers, with earlier forms of the rules behind switches. Without the window's mend, whether one client locks up is chance, so the second column is noisy.

| Switched on | Over 1% fails until | Requests of the first 6 s that took over 1 s |
|---|---|---|
| Nothing | 6 s | 23,700 |
| The rules for a process that is cut off | 6 s | 20,300 |
| The backlog waits while its host is late | 6 s | 16,400 |
| Both | 0 s; 6 s with one more rule for dials | 11,100; 12,900 |
| Both, with turns one delay apart | 2 s | 15,400 |
| Both, with turns as for other work | 0 s | 12,700 |
| The same from 2 s of age | 7 s, as three clients locked up | 12,000 |

The window's mend was measured in its own model, where a caller makes 121 requests a second through another's flood of 2 to 4 s. Six such floods had 3,543 refused before, and none after.
Answers by datagram were not measured alone. About 1,300 went that way among 248 peers, where most pairs have a link anyway.

## What failed

- **Barring the backlog while its host is late** did best, but a host that is always late would never repeat a request that is 3 s old. For the same reason the turns apply only after an operation has run out of time, which the main job's storm does not bring about.
- **Not counting a cut's gaps as loss,** so that fewer datagrams are sent twice, and **preferring a datagram to a link that must be dialled** changed nothing: 25,100 slow requests with both.
- **Leaving stragglers out of a tight window's samples** refused as many as before. Capping each one's share of the usual time saved a quarter.

## What is left

The heal's first second still has most of its dials, from the delegates that count votes, from trunks' pings and from writes. Peers are up again after 2 to 4 s, and only then do their roles get owners.
