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

## What was not run

`scenarios/terabytes.toml` itself was stopped after 67 of its 125 minutes, with repair under way, and gave no report. So no outage of two hours has run to its end. The two hours that `docs/capacity.md` gives for a site's replacement are 18 GB a machine at the rate above.

## What stands in the way

A slot's chunks lie scattered, so each costs its source a seek: 7 MB/s from a whole disk. Sorting each finished segment by slot would make that one seek for 24 chunks, for one more write of everything. It was not built, since the line runs out at about the same rate.

One spinning disk a machine was 66% busy at two thirds of the load, and 2% of requests failed while its caches were cold. The full load would need all of it.
