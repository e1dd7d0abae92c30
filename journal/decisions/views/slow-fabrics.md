# Fabrics on machines that are far too slow

## The problem

Two sweep seeds in 500,000 missed a time limit, with no wrong answer.

In seed 20,027,073, 262 peers share 8 cores at a fiftieth of their speed. Half restart and 32 die, and 21 of 24 seeds of that
scenario did not recover within a minute. We had put that down to the machine, which was asked for 2.5 times its cores. That was wrong.
The idle fabric takes about half of them, and the rest was work that the trouble itself had caused.

A message costs that machine about 0.6 ms and a new link 30 ms, so it can open some 270 links a second. Counting new links
by the first message on each, in `--log all`, showed where the time went. In the 30 s after the restart, 4,300 of 7,500 were
searches for detours, to peers that were dead or merely late.

## What fed the overload

Each row was switched on and off in one build. Later rows come from a sweep that kept only drawn scenarios with over 100 peers
on one 8-core machine, and with slow handlers or 10 ms handshakes. About 5 seeds in 100,000 are such. After the first three rows, 8 of 300 of them failed.

| Work | How it fed the overload | Now |
|---|---|---|
| Detour searches | 16 at once on each peer, with up to 8 strangers each | An overloaded peer searches over standing links |
| Housekeeping | A view each 2 s, and each took a second of the whole machine. Proofs lapsed, so nobody accused the dead. | It rests for five times a view's delay |
| Petitions | A process measured its own lateness only once it was admitted | It does from its start |
| A client's keeper | It dialled every peer, however late it ran | It rests for eight times its lateness |
| Stand-in provers | Each new one dialled every group: 100 provers for 24 groups | An overloaded peer only lends, unless it is its group's prover |
| Relays and rivals | Fixed timeouts chose new relays, each of which dialled its group | They get the watch's allowance |
| The first ranks | They had adjacent ids, so every judge and gatherer shared one core | Ranks stride through the ids |

| The seed's scenario, with the new petitions | Failing of 18 seeds |
|---|---|
| Searches over standing links, and housekeeping that rests for three times what a view took | 0 |
| That rest alone | 7 |
| Those searches, and housekeeping that waits for the proposer's allowance | 5 |
| The first, and lateness allowed for up to 4 s in place of 0.4 s | 0, but runs were 10 s longer |

The rest counts only what a view takes beyond 250 ms, and the lesser of the last two, so a healthy fabric keeps its pace.

On hosts of 12 peers, one slow host could stay seconds behind while the others decided views promptly, so that no moment had one view.
Housekeeping now also waits until every group has acknowledged the last view. In three such scenarios, that took failures from 7 of 36 seeds to 1.
A relay on another host can still acknowledge for the group. So an overloaded member answers its relay too, which tells the proposer if the answer is views late.
`housekeeping-outruns-a-host.toml` failed 6 of 9 seeds before that, and none of 32 after. A late vote can't be that sign, since adopting a view drops the votes that wait for the disk.

Waiting was a fault too. At that seed's founding nobody proposed for 25 s: the first rank had been outbid, and gave its rival as
long as the contest had lasted. The rival had meanwhile handed its asks to the first rank. It now says so. On slow disks
the same wait was up to 16 s in fabrics of any size.

## One rule for patience and one for width

Three earlier failures had each left a rule in the search for a proposer: patience that doubled above 128 members, a memory of dead ranks,
and an allowance below 128. Width doubled with silence, and grew with failed dials as well. But silence says nothing of whether a rank is
slow or dead, and a failed dial does. So silence now only lengthens patience, in proportion to the roster, and only failed dials widen the search.

| `the-dead-hold-the-first-ranks.toml` | The dead are marked down, median and most |
|---|---|
| Four rules, 200 seeds | 36 s, 50 s |
| Two rules, 100 seeds | 30 s, 44 s |

The price is that a run of paused first ranks is passed one at a time, at 450 ms each in a small fabric.

## A role that waited for other slots' chunks

In seed 20,328,201 a role waited 48 s, and we had blamed the planner's pace. Its move had begun in time. The incoming holder
fetched bodies in order of slot, at 256 KiB a round trip, and the role's incomplete slot was the last. Incomplete slots now go first. In 12
seeds of that scenario, the longest gap fell from 50 s to 25 s at the median, and failures from 2 to none.

Ending such a move once names and logs are pooled would be quicker still. It is not built, since the stand-in that makes way may hold
one of a chunk's two copies.

## Handshakes on a host that is behind

Seed 24,885,546 has 287 peers, 12 to a core, with 10 to 20 ms a handshake. A third restart, and all are drained. We had blamed the orders, but with two drains in place of 376 it still
took 50 s to reach one view, and with free handshakes 0.6 s. One host opened about 2,400 links, at 35 a second, and most were opened because it was late.

| Added in turn | One view after, six seeds |
|---|---|
| Before | 30 to 72 s, median 57 |
| Searches for detours keep to standing links; views rest 3 s for a peer that is five behind; fewer orders are scattered | 26 to 43 s, median 31 |
| A troubled site supplies no early judge; a prover tries three relays of a group that it can do without | 14 to 36 s, median 29 |
| The searches are sparing only while some peer says that it is overloaded | 22 to 40 s, median 32 |

The searches are sparing from 33 members. With 129 as the threshold, `housekeeping-outruns-a-host.toml`, which has 116, missed its 30 s in 4 of 32 seeds. Now none of 256 seeds misses it: the slowest takes 29.8 s, and the next 19.1 s.

Without the rest between views, the median was 8 s longer. Sparing searches at all times raised the p99 of `partial-cuts.toml` from 0.16 s to 3.8 s, hence the last row.
Leaving out an overloaded peer's pings of trunk ends changed nothing, and was dropped. **The limit of 30 s is still missed by four of the six.** The largest part left is the links to judges and relays. [Later changes](../network/starved-hosts.md#seed-24885546) took that to two.

## What is left

These are counts of drawn scenarios, picked by a filter on the draw.

| Kind | Share of all seeds | Failed |
|---|---|---|
| Over 100 peers on one 8-core machine, with slow handlers or 10 ms handshakes | 5 in 100,000 | 1 of 300, at `a59f669` |
| Over 60 peers on any shared hosts, with either | 23 in 100,000 | 2 of 1,500 at `320a89a`, and 5 of 1,200 others at `7157d52` |
| Under 60 peers on shared hosts, with slow handlers or a short grace time | | 0 of 2,600, at `da3a0d8` |
| 4 to 29 peers on shared hosts, with 500 µs a packet | Not drawn | 0 of 1,500, at `da3a0d8` |

All missed a time limit, and none gave a wrong answer. One of the five came from pings that measure a crowd, which went to ever new strangers; they
now go to ten fixed peers. Three fail about as often at `57a53e3`. The one with the slow client, below, got worse: 2 of 9 seeds
at `da3a0d8` and 7 of 9 at `7157d52`, perhaps because its keeper now rests. The causes that we traced:

- **A flood of orders.** Hundreds of drains a second go to three peers that share one core with nine others. Each is sent about three times,
  and those peers stay 20 s behind. Backing off the orders and the router's pings did not cure it, and was dropped.
- **Views that are not housekeeping.** Peers that return one by one, and orders, make views that no rest applies to.
- **A client with a hundredth of a core.** A site of one peer beside one of 190 gets such a client, whose handshakes take a second each.

A peer that stayed views behind with 400 to 500 µs a packet was not reproduced. Every laggard that we traced was on a saturated host.

## The rules in detail

- With slow disks: Three simulated peers still decide at 4 s an operation.
