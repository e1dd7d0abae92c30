# Rules that earned nothing

[One verdict](one-verdict.md) left most judgements of lateness where they were, and the count of time constants at 202. Nobody knew which of the rules still did anything, since later ones often cover the same case.

## The method

One build had a switch for each of over forty rules. With 30 of them off or simplified together, about 135 simulated tests ran, and five failed. Halving the list named a rule for four of those, but only one finding was sound:
three tests rest on one schedule, and flip on any change. So each rule that was to go was also measured on a scenario made for it, where that was cheap. Everything here is simulated.

## What went

| Rule | What does its work now | Measured |
|---|---|---|
| Alarms at gates: three late bodies shut one. Every datagram carried two more times, so that hosts' waits could be left out, and each process recorded its departures | The trunk's back-off shuts the gate, and a caller's window of bytes shrinks. A client whose body is lost still gets the next ones by the trunk | Below |
| A stall of this process, or silence at three sites, held back searches for 1.5 s | The verdict | The tests of pauses and cuts |
| Anti-entropy's share, from the rate of other frames | One rest for all work that can wait, dials too: eight times the delay | The saturated machine, below |
| A delay common to near ends, from their pongs | The delays that hosts report | The tests of returns and slow hosts |
| An end that refuses requests was spared for 2 s | Its delay lengthens the wait for it, and a view takes trunks off a host that is short of CPU | The same |

Alarms are for lines that direct bodies fill by themselves. This is eight sites on lines of 100 Mbit/s with 0.5% loss, on four seeds. Each run raised 35 to 62 alarms.

| Offered, of the lines | | 4 KiB read's p99, ms | Any read's | Packets dropped by lines |
|---|---|---|---|---|
| About 60% | With alarms | 121 to 159 | 219 to 372 | 2,261 to 4,371 |
| | Without | 131 to 175 | 225 to 384 | 2,521 to 3,623 |
| About 90% | With alarms | 219 to 269 | 404 to 790 | 1,117 to 2,593 |
| | Without | 208 to 262 | 386 to 736 | 892 to 2,297 |

On [the saturated machine](../../bugs/network/idle-peers-of-a-full-machine-seemed-prompt.md), all this together took the mean wait for an owner from 13.5 to 12.4 s, on 12 seeds. Clients now also note the delays that come in datagrams, where they had seen only those on links.

## What seemed idle and was not

- **Pinging sooner where datagrams are being lost.** No test missed it, but with 1% loss in bursts a write's p99.9 rose from 375 to 406 ms to 507 to 551. It was put back.
- **How lately an end must have been heard** to need no ping. The common delay had been adding to its 25 ms. At 20 ms a request took 6.01 packets for 5.64, and at 40 ms it takes 5.63.
- **No shortcuts while keys spread** spared an idle fabric 940 dials and a loaded one 350, and was left out.

These also passed the simulated tests when off, and stay. Each has a test in its own crate or serves what the simulator lacks, and none got a scenario: an end's benefit of the doubt, stragglers, refusals from a standing queue, the idle path's pass,
a route's plateau, the pacer's pings, doubled heartbeats, and a site's delay standing for its other peers. The pacer's pings are the first to try next.

## Six spans

Most constants that remained said one of six things, under some forty names. `types/src/spans.rs` has them once: a timely queue, the patience with an answer, a stall, and three lengths of memory.
Four values moved to get there: a busy host is remembered for 10 s and not 15, a forwarder is owed a word after 250 ms and not 300, and pings wait 500 ms and not 400. The fourth is the end's 40 ms above.

| | Time constants |
|---|---|
| Before | 202 |
| Without the deleted rules | 186 |
| With the six spans | 144 |

So the aim of half is missed, and nearly three quarters of the fall is sharing. Of those left, 28 time NAT and uplinks, and five only convert a number.

## One choice of way

`way` and `near_way` each tried a datagram, a closed trunk, a site without ends and a shortcut, in slightly different orders, and three places looked up the detour. `paths/way.rs` now has one function.
Comparisons of slots take a link that is open anyway, where they crossed the trunk in three frames. That took a chunk read on 64 peers from 3.34 frames to 3.23, upkeep included.
