# What readiness waits for

## The problem

After a blackout on 280 machines of one core, half of the peers were ready 46 s after the last start, and the last after 85 s. A peer is ready once it has compared each of its 175 slots with their other holders, which are some 330 fellows, and has fetched what it lacked.

**The limit.** A pair needs three small packets, or two if only one has returned. That is 4,000 packets for a machine of four peers, or two seconds of what it can spare.

Counts of frames by kind and way, in the simulator, showed five waits. None is for the processor.

| Wait | Why | Now |
|---|---|---|
| 0.8 to 2 s between fellows | A turn rested for eight times the hosts' delay, and a site that starts counts as late for up to 12 s | A peer that has come back asks a fellow each 10 ms |
| 5 to 20 s after a lost question | A fellow that had yet to take up its slots dropped it after a second, and a late fellow is seldom probed. Roles waited too | A doubted slot's few questions are repeated instead, every second time as urgent. A fellow that asks something is asked again at once |
| 0.4 to 1.2 s for a seal | A replica that was not yet trusted dropped it | It keeps the seal, and answers once it is trusted |
| 0.8 s for each link | Names, short copies of logs and bodies took trunks, whose links are dialled in turn | Names, a copy's first slice, and the bodies of a returned peer that lacks under 256 go as datagrams |
| 1 to 5 s between bodies | [Repair stood still](../../bugs/repair/a-refill-crawled-beside-a-busy-processor.md) | Gone |

The tenfold pace after an orderly stop is deleted. So a peer of a fabric of 100 now needs 1 s after an upgrade, and not 0.2.

A peer that awaits its view also holds a role's request for a second, where it said `Misdirected` at once. It serves the chunks that it has, as before. The hold was not measured by itself, and neither were kept seals or the datagrams of names and logs.

## The figures

Simulated hosts of one core, single runs. Times are seconds of the load, in which the last start is at 12.

| 120 peers, a light load | Half are ready; the last | Longest without an owner |
|---|---|---|
| None of the changes, but for repeating lost urgent questions | 27; 28 | 9.1 s |
| All but asking again when a fellow asks, at 20 ms a fellow | 19; 25 | 11.6 s |
| The same at 10 ms | 18; 24 | 11.6 s |
| **All** | **18; 20** | **7.0 s** |

Most peers took up their slots only at 16, which was the views' doing. With 560 peers, all roles had owners 2 s after that view, and all peers were ready after 4 s.

| 560 peers lose a site of 44, which is listed again at 8 | Half of it is ready; the last |
|---|---|
| Bodies by trunk | 16; 20 |
| Bodies as datagrams | 11; 15 |
| Also with no turn for the link of a body that still takes a trunk | 11; 15. Not kept |

Those three runs had the fixed pace from the start, and fellows that answer by datagram as soon as they have had one.

On the 280 machines, `9bebc646` had the first four changes without the datagrams of bodies, and changes to callers and dials. Peers were ready 26, 30 and 47 s after the last start: half, 90% and the last. The last view that they needed came after 13 s. One slot in a hundred then stayed in doubt for up to 25 s more, as it had lost a question twice. So the second try is now repeated too.

`458b6cf9` had all of this and quicker views, and gave 13, 24 and 48 s, which misses the goals of 10 and 20. Its last view came 6 s after the last start. Up to 27 weak machines then stayed full for 25 s, and the tail is likely theirs, but it was not traced.

## The price, and the two designs

The fixed pace competes with a returned site's own callers. In `site-returns.toml`, whose hosts are saturated, for seeds 1 to 3:

| | The worst second's p99, s | Failed | 90% of all peers are ready |
|---|---|---|---|
| Resting as before | 6.4; 6.1; 8.2 | 0; 0; 1 | After 24 |
| The fixed pace | 8.2; 6.3; 10 | 4; 0; 12 | 21; 20; 20 |
| A quarter of it while the peer is late | 9.0; 7.2; 10 | 3; 0; 10 | 21; 20; 20 |
| If most peers have stayed, resting for 2 s, and up to 8 s while late | 7.9; 6.0; 8.2 | 0; 0; 2 | 23; 23; after 24 |
| The same on a later base | 8.3; 5.4; 9.1 | 1; 0; 2 | 23; 23; 23 |
| **There, for all 8 s once it has been late** | 8.0; 5.7; 9.1 | 0; 0; 9 | After 23 |

The second row is the commit "Let a peer that has come back catch up at a pace that lateness can't stretch". The third gained nothing, because the delay shows only once the harm is done. Where most peers have stayed, no role waits for the returned ones, so resting costs only their readiness. The last three rows differ by no more than the noise, and two of their seeds are still worse than the first row's. That is not traced.

## Wrong guesses

- That the pace was all. It left roles waiting longer than before, for the probes.
- That urgent questions would matter most. Under overload on 248 peers, 90% were ready at 36 with them and 38 without, which is within the noise.
- That a question could stand for its asker's report. That saves one packet of three, and changes what a report proves. Not built.

## Not traced

A role on a home once waited 28 s as a lost site's refill began, and one of a fabric of 4,000 waited 13 s in a rolling restart. A smaller fabric of homes shows only 2.8 s. There views reach the homes seconds late, and an owner refuses every caller whose view is newer than its own, which fits the first one's error.
