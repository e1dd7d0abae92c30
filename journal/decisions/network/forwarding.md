# Going through other peers

## The problem

There were three ways to send through a third peer, in two protocols and 641 lines: a door for a cold link, a door for a cut one, and the [detour](detours.md).
Only requests could use a door, and a replica could not hand a reply over through one. Trunks and NAT would have made five.

Now one envelope carries any frame, and one path table lies under every protocol. A frame's *leg* says what the next peer does with it, and legs only advance.

## The ways of crossing

`698cad4` to `1428f50` have all three, chosen by `SELVEDGE_CROSSING`: direct links, trunks, and a mix with only bodies by trunk. `8b8b793` removes the first and the last.
[Direct links or trunks](crossing-between-sites.md) has their figures. With trunks in place of [doors](reaching-peers.md), the p99 of role reads in `cold-links.toml` fell from 242 to 119 ms, and of writes from 220 to 142.

When a site of 20 peers returned to a simulated fabric of 160, about 750 links were dialled between sites in the next 20 s. None was for levelling or repair, and 490 were for failure detection.

## An end that stalls

Whoever gives an end a frame keeps it until that end has been heard, and sends it again by the spare if the end falls silent. Writes are only reported as lost,
since a caller takes one refusal to mean that its write has not run. The planted bug `trunk-repeats-writes` shows what a second copy does.

| Tried | Result |
|---|---|
| Pass over any end that misses a ping | A full line delays both ends, and sending again adds to its queue. So an end gets 1 s more while it is heard, or its spare is as late. |
| Seek no detour for a late answer while its trunk brings other answers | The guess was that this would keep bodies on a full trunk, and that the ends would mend any cut. On lines of 45 Mbit/s the storm's p99 was 890 ms with it and 825 without. With one-way cuts, two writes failed. It was never committed. |

## NAT, and sites without UDP

A peer behind NAT is listed by gossip and not in the view, since a fabric may need its relays to agree on the first view. These are storm p99s in ms, simulated.

| Of eight sites | 400 peers, seeds 1 to 3 | 160 peers, seed 1 | The same, with no frame on a trunk that has only TCP |
|---|---|---|---|
| All are open | 131 to 133 | 159 | 138 |
| Three are behind NAT | 134 to 135 | 162 | 160 |
| One has no UDP | | 423 | 425 |
| Both, in one site: `behind-nat.toml` | 845, seed 1 | 650 | 972 |

The last column is from a build without the site cache, so only its large differences count. In the last row, keeping small frames on the trunk took the p99 of role reads from 1,018 to 261 ms.
They had shared their relays' TCP links with bodies. The worst kind is still chunk writes, which cross on cold TCP links.

With 12 of 28 peers behind NAT, a one-shot `put` took 43 ms at the median and 85 at most, in 30 tries on loopback. With none it took 38 and 97. The machine was busy.
