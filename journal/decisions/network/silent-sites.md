# Silent sites

**The problem.** On 280 machines of one core, the third that was cut off filled its own cores *during* the cut. Each machine dialled 140 times a second, and each peer carried 400 frames a second for others, against 6 in calm. The dials that were under way then all came through at the heal, and every doubt that the cut had taught opened one more link.

The simulator had hidden part of that. A failed dial cost nothing there, and one that came through on a retransmission cost its dialler nothing. Both are charged now. It still charges a small frame on a link one packet, where live it is 1.85 with the acknowledgement.

Counting dials by their first frame showed who made them: reads of holders that were down, the delegates' counts, pings, and the probes of searches. The [older rule](../../bugs/network/a-healed-cut-swamped-its-hosts.md#the-mends) for a process that is *cut off* covered none of the majority's, and no counts or probes. It is deleted.

## The rules

| Rule | What it is |
|---|---|
| Silence | With over 32 members, a site is *silent* once two of its peers have been dialled and a ping has gone unanswered, which takes 1.5 s. So is each of eight or more members whose dials have failed, which covers a cut through a site. Their frames are dropped, and the link fails when its dial would have. So the protocols above see an ordinary cut. Frames about views still dial |
| Scouts | A process sends one dial and eight datagrams a second at most, to its silent sites in turn. They carry nothing, so nothing stale lands at the heal |
| The trunk's word | An end that finds a site silent says so to its senders. One that finds the same drops its frames itself. Its own finding alone is not enough, since the trunk may be the only way that works |
| The first sign of life | It ends the silence of every site, all doubts and bypasses, and the back-off of datagrams' pings. Sites that are still dead fall silent again. A frame that came by a detour is no such sign |
| The rush | For 4 s after that, or after a peer's restart, hosts count as late. So no spare trunk is opened, and no link on a doubt. A peer that is down with its whole site keeps that site's ends |
| Searches | Eight may be in vain at once, and then one a second. A detour that is found earns two. Those for a near suspicion are free |
| Late datagrams | A ping waits for the hosts' queues too. It and its echo are doubled only where the way loses packets, and a cut's gaps are not taken for loss |
| Peers that are down | They are asked and answered by datagram, if no link is open |
| Callers' pings | With over 128 members they are datagrams. By trunk, a ping and its pong took six frames |
| Busy sites | Their clients no longer open links of their own to far sites |

## Each by itself

These are single simulated runs of 248 peers on 62 hosts, without [the callers' own changes](starting-again.md). A third of the sites are cut off for 12 s. The trunk's word, the callers' pings and the rule on gaps came later. Handshakes are those of a host in a second.

| | Failing seconds after the heal | Failed, with the stranded | Handshakes, 2 s after the heal | The same in a cold start's first second |
|---|---|---|---|---|
| Before | 6, to the run's end | 13,440 | 127 | 25 |
| **All** | **0** | **9,564** | **42** | **2.0** |
| Without silence and scouts | 3 | 12,308 | 86 | 2.0 |
| Without the wait for queues | 2 | 10,458 | 41 | 1.8 |
| Without datagrams for peers that are down | 0 | 9,977 | 57 | 2.0 |
| Without the rush | 0 | 9,944 | 48 | 3.7 |
| Without the bound on searches | 0 | 9,908 | 45 | 2.0 |
| Without a down site's ends | 0 | 9,854 | 46 | 2.0 |
| With busy sites' own links | 0 | 9,695 | 42 | 15 |

Silence and the wait for queues decide the failures. The rush, the bound and the down site's ends overlap, and each alone is within chance. Before all three, and before trunks' pings were spaced on late hosts, there were 75 handshakes.

- The wait for queues takes a peer's bare pings and echoes after the heal from 112 a host and second to 43.
- Not counting gaps, and not doubling pings, took repeated datagrams from 72 to 17. The callers changed between those two runs too.
- Callers' pings by trunk were 314 of 1,438 packets in a cold start's first second. As datagrams they are 125.
- After a blackout, a host's handshakes in the first 8 s fell from 368 to 255, and to 195 with the callers' changes. **These rules alone end no failing second of a blackout.**

**On the machines,** with the callers' first changes too, the minority stayed 30% idle through the cut, at 50 dials a second. 11,600 requests failed after the heal, where 87,000 had. While all peers were down, a client dialled 17 times a second, against 60 to 280.

## What failed, and wrong guesses

- **A scout for each site each second** is 40 a second for a process behind a cut of 60 sites, and every one lands at the heal. So the budget is the process's, and most scouts are datagrams.
- **An echo through a forwarder at first ended the silence.** A peer that was cut from 40 others then forgot 32 of its doubts, and had 8 detours where it needed 40.
- **Sites that only ever receive were taken for silent.** A dial that has not failed in time now counts as a link.
- **Pings that presumed UDP** saved little, and were lost where a site blocks it.
- **The adapter had relied on failed dials.** It took a stalled link for a path that drops large packets, until a dial failed too. With no such dial, links kept small packets for 15 minutes after a heal. Only the machines showed that, and the adapter now tests it by itself.
- **Keeping the clients of a starting site on its trunks** changed nothing (69,300 failures against 67,400), and nor did presuming UDP in a rush (70,300). A link to the far end pays for itself in a few frames.

## The price

- After a heal, the first frames wait for a scout: an eighth of a second with UDP, and about a second without.
- A peer that runs among dead ones, in a site that nobody hears, waits for a scout that picks it.
- A partial cut that begins in a rush, or among many searches in vain, is bridged some seconds later, and requests may fail meanwhile. An independent test put a third of 48 live peers behind NAT: 9 of 13,900 requests failed, where none had before, and 22 to 148 among 132 peers, against 2 to 7. It is not traced, and the bound on searches is the likely cause.
- Four more lengths of time, all multiples of `RECENT`, which the count of time constants does not see.

## What stands in the way

- **A peer has no datagrams until a view lists its key.** Until then its chunks take three hops, which is a fifth of a core after a blackout. Its old keys can't be used again, since their counters are lost, and telling everybody the new ones is what a view does. So only earlier views help. A member that has shown its new keys is now answered with them at once.
- **The detector's links** are two thirds of the dials that are left after a heal. They must be links, since their end shows a crash.
- **In calm,** of a host's 707 packets a second, trunks' pings and pongs are about 20. `Sending` mostly rides in its chunk's datagram, and pieces are the bodies themselves, so neither is waste. `Coming` is 35: without it, a reader can't tell a cache's fetch from a lost question, and would hedge. Dropping it needs a reader that expects the fetch's round trip.
