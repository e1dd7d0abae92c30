# Long outages

[A fabric with each machine's share of 80 TB](../tools/terabytes-without-their-bytes.md) lost one site of thirteen under the main job's full load, with two spinning disks and 100 Mbit/s a machine. The grace time was cut to 20 s. Each figure is one run on seed 1, and "a tenth" has a tenth of the chunks. The finds are in the order of their harm.

## Every slot was copied there and back

When the site returned, all 198 moves away from it went on, and none had ended 200 s later. They would have taken an hour more. A returned peer also handed over and deleted the slots that had moved, within the time that it takes to settle, and then fetched them again. For Lanternway that is 18 TB twice.

- The planner now cancels a move whose slot is already where it belongs, once all its holders are up. All 198 were over 30 s after the return. The price is the copy so far, if the site fails again.
- A peer that has come back keeps a leftover of 64 MiB or more for ten minutes after it has settled. In a test, four peers got 24 slots of 1,500 chunks back by fetching 27. It keeps none once it is drained or removed, has a bad disk or owes a handover, and offers at once what a slot waits for. Asking the target would be exact, but only the proposer works that out.

## Repair filled the lines

| | Failed | Reads' p99 in repair, ms | Repair, MB/s a machine |
|---|---|---|---|
| Calm | 0 | 260 to 340 | |
| As it was | 778 | 750 to 1,500, after 20 s of failures | 3.5 |
| A tenth, on SSDs | 121 | 600 to 1,200 | 5 |
| A tenth, on spinning disks, with 1 Gbit/s | 0 | 180, from a calm 130 | 5 |
| With an allowance for the line, from 384 KiB/s | 0 | 370 to 470 | 2 |
| **From 768 KiB/s,** on seed 7 | 0 | 500 to 690 | 2.5 |
| The same with a tenth, on seeds 11 and 12 | 0; 0 | 380 to 520 | 3 |

We had expected the disks, which were 88% busy. The third and fourth rows show that it was the line. Repair's windows allow for jitter, up to twice the round trip, and a crowd's bursts look like jitter. That is more than a line's buffer of 50 ms, so delay never held them back.

So the allowance that [spares the processor](moves-take-what-is-spare.md) now has a twin. A quarter of a second is strained if the peer serves requests, and half of repair's probes are 20 ms later than the quickest. No jitter excuses that, so on a jittery line a serving peer repairs at the floor. That is 768 KiB/s, at which a slot of Lanternway's takes 26 minutes; at 384 it would miss the goal of 30.

The first 20 s were names. A slot has 740 kB of them, each new holder asked both sources for all its slots at once, and they travel with the calls: role reads took 1.3 s. Long lists are now asked for within the same allowance, which for them begins at the floor. The two were not measured apart.

With that floor the p99 is about twice a warm calm one, and over it in some stretches: the goal is not safely met.

**The price:** on such lines, repair under full load takes about twice as long.

## Smaller finds

- **Sources took more than their disks could do in time.** Timeouts turned 10,000 searches to another source, in 76,000 bodies. The disk's backlog assumed that spare work gets a third of the time, where it may get a ninth. It now uses the measured pace. With the allowance too there were 82 at most.
- **Receivers browsed in vain.** One that wanted three slots of a source's 49 had its segments listed, to fetch in the disk's order what lies megabytes apart. That took a tenth of the simulator's time. It now needs an eighth of the source's slots.

## The two hours

`scenarios/terabytes.toml` itself was stopped after 67 of its 125 minutes. `long-outage.toml`, with a tenth of its chunks, ran to its end on `6f3395fd` and seed 6301, in 27 minutes and 3.5 GB. No promise broke. Its 418 moves fetched 835,000 bodies. By counting, the site's 430,000, the two hours' writes and the moves that only rebalance make about 640,000. The way back took half an hour, so perhaps leftovers were deleted after their ten minutes, and fetched again. That was not traced.

| Phase at full load | Reads' p99, ms | Writes' p99 | Failed |
|---|---|---|---|
| Cold caches, and the site's loss | 280 | 495 | 0 |
| Its replacement begins | 306 | 578 | 1 |
| It returns, and its slots move back | 197 | 392 | 325 |

All 325 were the returned site's own clients', refused for a full line from 23 to 33 s after the return, as its slots began to move back.

Three short runs with small slots showed nothing. So we looked at what grows with a slot: its names. Only a range that *lacked* 128 to 2,048 names was paced, and was charged for those alone. But a holder lists all of a range that lacks an eighth. The returned site lacked 30 in each range of 165, so by counting about 37 MB of names came unpaced. Nor was a slot of up to 2,048 names ever paced, since the first answer listed it whole.

Now a slot that lacks 128 names is first split, which tells the asker the sizes, and every later question is charged what its answer will take. That costs such a slot one round trip.
`busy-lines-return.toml` has such a return. In the five seconds after it, the median of each second's p99 of reads was 1,391 ms, and is now 227, beside a calm 207. That is one seed, with the next section's change too, and neither run failed a request. **The two hours were not run again.**

## The floor, again

On fresh seeds the floor of 768 KiB/s missed twice the calm p99 more often than not. These are `slowdown_percent` in `busy-lines-repair.toml`, on seeds 6312 to 6314.

| Floor, KiB/s | Growth in a calm period | Late probes that are a strain | Slowdown, % | Bodies in 55 s |
|---|---|---|---|---|
| 768 | 1/8 | Half | 214, 205, 278 | 38,000 |
| 768 | 1/32 | A quarter | 200, 215, 204 | 30,000 |
| 384 | 1/32 | A quarter | 165, 178, 208 | 21,500 |
| **384** | **1/32** | **Half** | 180, 164, 202 | 22,000 |

The higher floor had been chosen for a lost host, whose slot would take 52 minutes at 384. But then few of a site's peers fetch. So peers that no move brings a slot now lend their floors, up to four to one peer, and the site's sum stays the same. That was not measured by itself: no scenario loses one host on lines so busy that the floor counts.
The allowance still grows by an eighth until its first strain, or a long list of names would take 45 s to reach a fast line's speed.

With the names' pacing too, [ten other seeds](../../measurements/the-goals-for-moving-data.md) went from a median of 211% to 141%.
**The price:** repair on busy lines fell from 5.6 to 3.1 MB/s a machine. A lost host took 360, 235 and 246 s in its scenario, where it had taken 223, 214 and 266.

## What stands in the way

A slot's chunks lie scattered, so each costs its source a seek: 7 MB/s from a whole disk. Sorting each finished segment by slot would make that one seek for 24 chunks, for one more write of everything. It was not built, since the line runs out at about the same rate.

One spinning disk a machine was 66% busy at two thirds of the load, and 2% of requests failed while its caches were cold. The full load would need all of it.
